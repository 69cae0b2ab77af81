
// Fills the page with one column per run. All text from a run is set through `textContent`.

const MIN_SPAN_MS = 1000, INITIAL_SPAN_MS = 20000;

function appendElement(parent, tag, text = "") {
  return parent.appendChild(Object.assign(document.createElement(tag), { textContent: text }));
}

function appendDefinitions(list, entries) {
  for (const [term, value] of entries) {
    const group = appendElement(list, "div");
    appendElement(group, "dt", term);
    appendElement(group, "dd", value);
  }
}

function fillTable(table, headings, rows) {
  for (const cells of rows.length ? [headings, ...rows] : [["None."]]) {
    const row = appendElement(table, "tr");
    cells.forEach((text) => appendElement(row, cells === headings ? "th" : "td", text));
  }
}

function appendLines(parent, lines) {
  lines.forEach((line) => appendElement(parent, "p", line));
}

function showVerdict(root, run) {
  const { violations, weaken } = run.report;
  const broken = listDistinct(violations.map(({ promise }) => promise));
  const verdict = root.querySelector(".verdict");
  verdict.classList.add(broken.length ? "broken" : "held");
  const isModified = run.scenario.timing || run.scenario.network.disabled_messages?.length;
  const [design, description] = weaken ? ["Weakened", `${weaken}: ${run.weakening_description}.`]
    : isModified ? ["Modified", "The scenario replaces protocol timings or disables messages."]
    : ["Defended", "No defence is replaced by a naive design."];
  appendElement(verdict, "h2", `${design}: ${broken.length ? `broke ${broken.sort().join(", ")}` : "no promise broke"}`);
  appendElement(verdict, "p", description);
}

function showFigures(root, { report, blocks, gap }) {
  const hasStableViews = Object.keys(report.views_to_finalize).length > 0;
  const marker = report.stabilization_ms > 0 ? " *" : "";
  // A transfer without a receipt counts with its age, which alone would only show the run's length.
  const latency = report.counters.answers.acknowledged ? report.latency_ms : { count: 0 };
  appendDefinitions(root.querySelector(".figures"), [
    ["Durable blocks", formatNumber(blocks.length)],
    ["Latency p50", formatPercentile(latency, "p50")],
    ["Latency p99", formatPercentile(latency, "p99")],
    ["Latency samples", formatNumber(latency.count)],
    ["Longest block gap", formatMilliseconds(gap.durationMs)],
    [`Max views to finalize${marker}`, hasStableViews ? report.max_views_to_finalize : "no samples"],
    [`View time p50${marker}`, formatPercentile(report.view_ms, "p50")],
    ["Validators blamed", report.attributed.length],
  ]);
  root.querySelector(".coverage").textContent = `The figures cover the whole run of ${formatSeconds(report.duration_ms)}.`
    + (marker && ` Those marked * omit the ${formatSeconds(report.stabilization_ms)} before stabilization.`);
}

function showStory(root, run) {
  appendLines(root.querySelector(".attack"), describeAttack(run));
  appendLines(root.querySelector(".stall"), describeGap(run));
  appendLines(root.querySelector(".blame"), describeBlame(run));
  for (const { promise, result, lines } of listPromises(run)) {
    const item = appendElement(root.querySelector(".promises ul"), "li");
    item.className = result;
    appendElement(item, "mark", result);
    appendElement(item, "strong", `${promise} ${PROMISE_NAMES[promise]}`);
    appendLines(item, lines);
  }
}

function showLegend(root) {
  const entries = [
    [COLORS.finalized, "finalize"], [COLORS.manipulated, "censoring or delayed block"], [COLORS.notarized, "notarize only"],
    [COLORS.nullified, "nullify"], [COLORS.invalid, "invalid vote"], [COLORS.conflict, "conflicting votes"], [COLORS.absent, "no vote"],
    ["#000", "leader", "border-radius: 50%"], [COLORS.violation, "first blamed", "border-radius: 50%"],
    [COLORS.text, "guarded view", "height: 3px"],
  ];
  for (const [color, label, shape = ""] of entries) {
    const entry = appendElement(root.querySelector(".legend"), "span");
    appendElement(entry, "i").style.cssText = `background: ${color}; ${shape}`;
    entry.append(label);
  }
}

function showTables(root, { scenario, report }) {
  const faultRows = scenario.faults.map(({ at_ms, duration_ms, kind, validators, to, ...settings }) => {
    const texts = Object.entries(settings).filter(([, value]) => value).map(([name, value]) => `${name} ${[value].flat().join(" ")}`);
    if (to) texts.push(`to ${formatIndexes(to)}`);
    return [formatSeconds(at_ms), formatMilliseconds(duration_ms), kind, formatIndexes(validators), texts.join("; ")];
  });
  fillTable(root.querySelector(".faults"), ["Start", "Duration", "Kind", "Validators", "Settings"], faultRows);
  const violationRows = report.violations.map(({ time_ms, promise, check, message }) => [formatSeconds(time_ms), `${promise} ${check}`, message]);
  fillTable(root.querySelector(".violations"), ["Time", "Check", "Message"], violationRows);
  root.querySelector(".trace").textContent = `Trace hash ${report.trace_hash}`;
}

function showDetails(details, run, view, validator) {
  details.replaceChildren();
  if (!view) return;
  const kinds = [["notarize", NOTARIZE], ["finalize", FINALIZE], ["nullify", NULLIFY], ["conflicting", CONFLICT], ["invalid", INVALID]];
  const counts = kinds.map(([name, bit]) => [listVoters(view, bit).length, name]).filter(([count]) => count);
  const entries = [
    ["Leader", `${view.leader} (${run.roles[view.leader]})`],
    ["Opened", `${formatSeconds(view.entered_ms)}, for ${formatMilliseconds(view.end_ms - view.entered_ms)}`],
    ["Certificates", view.certificates.join(", ") || "none"],
    ["Block", view.block ? formatCount(view.block.transfer_count, "transfer") : "none"],
    ["Votes sent", counts.map((entry) => entry.join(" ")).join(", ") || "none"],
    ["First blamed", formatIndexes(view.blamed.map(([index]) => index)) || "nobody"],
  ];
  if (validator !== undefined) {
    const votes = kinds.filter(([, bit]) => getVoteBits(view, validator) & bit).map(([name]) => name);
    entries.push([`Validator ${validator} (${run.roles[validator]})`, votes.join(", ") || "no vote"]);
  }
  appendElement(details, "h4", `View ${view.view}${view.is_guarded ? ", guarded" : ""}`);
  appendElement(details, "p", `It ${describeViewOutcome(run, view)}. Hostile actions: ${describeActions(view) || "none"}.`);
  appendDefinitions(appendElement(details, "dl"), entries);
}

function showTimeline(root, run) {
  const { report, roles, views, gap } = run;
  const canvas = root.querySelector("canvas"), chart = new Chart(canvas, run);
  const [zoom, position, grouped] = root.querySelectorAll(".controls input");
  const totalMs = Math.max(report.duration_ms, 2 * MIN_SPAN_MS), maxZoom = totalMs / MIN_SPAN_MS;
  const focusMs = report.violations[0]?.time_ms ?? (gap.isStall ? gap.startMs + gap.durationMs / 2 : 0);
  let selected = views.findLast((view) => view.entered_ms <= focusMs) ?? views[0];
  const getSpanMs = () => totalMs / maxZoom ** zoom.valueAsNumber;
  const getStartMs = () => position.valueAsNumber * (totalMs - getSpanMs());
  const centerTime = (timeMs) => (position.value = (timeMs - getSpanMs() / 2) / Math.max(1, totalMs - getSpanMs()));
  const drawChart = () => {
    const getRank = (index) => (grouped.checked && roles[index] === "honest" ? 1 : 0);
    const order = [...roles.keys()].sort((a, b) => getRank(a) - getRank(b));
    chart.draw({ startMs: getStartMs(), spanMs: getSpanMs(), order, selected });
  };
  const selectCell = ({ view, validator }) => {
    selected = view ?? selected;
    if (view && (view.end_ms < getStartMs() || view.entered_ms > getStartMs() + getSpanMs())) centerTime(view.entered_ms);
    showDetails(root.querySelector(".details"), run, selected, validator);
    drawChart();
  };
  const moveSelection = (step) => selectCell({ view: views[views.indexOf(selected) + step] });
  zoom.value = Math.log(totalMs / Math.max(INITIAL_SPAN_MS, 2 * gap.durationMs)) / Math.log(maxZoom);
  centerTime(focusMs);
  [zoom, position, grouped].forEach((input) => input.addEventListener("input", drawChart));
  new ResizeObserver(drawChart).observe(canvas);
  canvas.addEventListener("click", (event) => selectCell(chart.findCell(event.offsetX, event.offsetY)));
  canvas.addEventListener("keydown", (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (step) moveSelection(step);
  });
  root.querySelectorAll(".controls button").forEach((button) => button.addEventListener("click", () => moveSelection(Number(button.value))));
  selectCell({});
}

function showPage() {
  const data = JSON.parse(document.getElementById("data").textContent);
  const faultyCount = data.roles.filter((role) => role !== "honest").length;
  document.title = document.getElementById("title").textContent = `${data.report.scenario}, seed ${data.seed}`;
  document.getElementById("subtitle").textContent =
    `Morrow simulation · ${data.roles.length} validators, ${faultyCount} faulty · quorum ${data.quorum} · ${data.report.crypto} cryptography`;
  for (const run of [data, data.defended].filter(Boolean).map(analyzeRun)) {
    const root = document.querySelector("template").content.firstElementChild.cloneNode(true);
    document.querySelector("main").append(root);
    [showVerdict, showFigures, showStory, showLegend, showTables, showTimeline].forEach((showSection) => showSection(root, run));
  }
}

showPage();
