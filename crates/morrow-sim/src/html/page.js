
// Fills the page. All text from the run is set through `textContent`.

const data = JSON.parse(document.getElementById("data").textContent);
const { report, scenario, roles, views } = data;
const MIN_SPAN_MS = 1000, INITIAL_SPAN_MS = 60000;
const getElement = (id) => document.getElementById(id);
const formatSeconds = (timeMs) => `${(timeMs / 1000).toFixed(3)} s`;
const formatMilliseconds = (timeMs) => `${Math.round(timeMs).toLocaleString("en")} ms`;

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

// Prints runs of consecutive indexes as ranges.
function formatIndexes(indexes) {
  const ranges = [];
  for (const index of indexes.toSorted((a, b) => a - b)) {
    if (ranges.at(-1)?.[1] === index - 1) ranges.at(-1)[1] = index;
    else ranges.push([index, index]);
  }
  return ranges.map(([first, last]) => (first === last ? first : `${first}–${last}`)).join(", ");
}

function showSummary() {
  const weakening = report.weaken ? `, weakened by ${report.weaken}` : "";
  document.title = getElement("title").textContent = `${report.scenario}, seed ${data.seed}${weakening}`;
  const faultyCount = roles.filter((role) => role !== "honest").length;
  getElement("subtitle").textContent =
    `${report.validators} validators, ${faultyCount} faulty; ${report.crypto} cryptography; trace hash ${report.trace_hash}`;
  const verdict = getElement("verdict");
  verdict.classList.toggle("failed", report.violations.length > 0);
  if (report.violations.length === 0) appendElement(verdict, "p", "No promise was broken.");
  for (const { promise, check, time_ms, message } of report.violations) {
    const line = appendElement(verdict, "p");
    appendElement(line, "strong", `${promise} ${check}`);
    line.append(` at ${formatSeconds(time_ms)}: ${message}`);
  }
  appendDefinitions(getElement("figures"), [
    ["Views", report.views],
    ["Finalized height", report.finalized_height],
    ["Most views to finalize", report.max_views_to_finalize],
    ["Latency p50", formatMilliseconds(report.latency_ms.p50)],
    ["Latency p99", formatMilliseconds(report.latency_ms.p99)],
    ["View time p50", formatMilliseconds(report.view_ms.p50)],
    ["Longest block gap", formatMilliseconds(report.max_block_gap_ms)],
    ["Validators blamed", report.attributed.length],
  ]);
}

function showLegend() {
  const entries = [
    [COLORS.finalized, "finalize"], [COLORS.notarized, "notarize only"], [COLORS.nullified, "nullify"],
    [COLORS.conflict, "conflicting votes"], [COLORS.absent, "no vote"],
    ["#000", "leader", "border-radius: 50%"], [COLORS.violation, "first blamed", "border-radius: 50%"],
    [COLORS.text, "guarded view", "height: 3px"],
  ];
  for (const [color, label, shape = ""] of entries) {
    const entry = appendElement(getElement("legend"), "span");
    appendElement(entry, "i").style.cssText = `background: ${color}; ${shape}`;
    entry.append(label);
  }
}

function showTables() {
  const blameRows = views.flatMap((view) =>
    [...Map.groupBy(view.blamed, ([, offense]) => offense)].map(([offense, entries]) =>
      [view.view, offense, entries.length, formatIndexes(entries.map(([validator]) => validator))]));
  fillTable(getElement("blame"), ["View", "First offense", "Count", "Validators"], blameRows);
  const faultRows = scenario.faults.map(({ at_ms, duration_ms, kind, validators, to, ...settings }) => {
    const texts = Object.entries(settings).filter(([, value]) => value).map(([name, value]) => `${name} ${[value].flat().join(" ")}`);
    if (to) texts.push(`to ${formatIndexes(to)}`);
    return [formatSeconds(at_ms), formatMilliseconds(duration_ms), kind, formatIndexes(validators), texts.join("; ")];
  });
  fillTable(getElement("faults"), ["Start", "Duration", "Kind", "Validators", "Settings"], faultRows);
}

function showDetails(view, validator) {
  const details = getElement("details");
  details.replaceChildren();
  if (!view) return;
  const kinds = [["notarize", NOTARIZE], ["finalize", FINALIZE], ["nullify", NULLIFY], ["conflicting", CONFLICT]];
  const hasVote = (index, bit) => parseInt(view.votes[index], 16) & bit;
  const countVotes = ([name, bit]) => `${roles.filter((_, index) => hasVote(index, bit)).length} ${name}`;
  const entries = [
    ["Leader", `${view.leader} (${roles[view.leader]})`],
    ["Opened", `${formatSeconds(view.entered_ms)}, for ${formatMilliseconds(view.end_ms - view.entered_ms)}`],
    ["Proposed", view.proposed_ms === null ? "never" : formatSeconds(view.proposed_ms)],
    ["Certificates", view.certificates.join(", ") || "none"],
    ["Votes sent", kinds.map(countVotes).join(", ")],
    ["First blamed", formatIndexes(view.blamed.map(([index]) => index)) || "nobody"],
  ];
  if (validator !== undefined) {
    const votes = kinds.filter(([, bit]) => hasVote(validator, bit)).map(([name]) => name);
    entries.push([`Validator ${validator} (${roles[validator]})`, votes.join(", ") || "no vote"]);
  }
  appendElement(details, "h3", `View ${view.view}${view.is_guarded ? ", guarded" : ""}`);
  appendDefinitions(appendElement(details, "dl"), entries);
}

function showTimeline() {
  views.forEach((view, index) => (view.end_ms = views[index + 1]?.entered_ms ?? report.duration_ms));
  const canvas = getElement("chart"), chart = new Chart(canvas, data);
  const [zoom, position, grouped] = ["zoom", "position", "grouped"].map(getElement);
  const totalMs = Math.max(report.duration_ms, 2 * MIN_SPAN_MS), maxZoom = totalMs / MIN_SPAN_MS;
  const focusMs = report.violations[0]?.time_ms ?? 0;
  let selected = views.findLast((view) => view.entered_ms <= focusMs);
  const redraw = () => {
    const spanMs = totalMs / maxZoom ** zoom.valueAsNumber;
    const getRank = (index) => (grouped.checked && roles[index] === "honest" ? 1 : 0);
    const order = [...roles.keys()].sort((a, b) => getRank(a) - getRank(b));
    chart.draw({ startMs: position.valueAsNumber * (totalMs - spanMs), spanMs, order, selected });
  };
  const selectCell = ({ view, validator }) => {
    selected = view ?? selected;
    showDetails(selected, validator);
    redraw();
  };
  zoom.value = Math.log(totalMs / INITIAL_SPAN_MS) / Math.log(maxZoom);
  position.value = focusMs / totalMs;
  [zoom, position, grouped].forEach((input) => input.addEventListener("input", redraw));
  addEventListener("resize", redraw);
  canvas.addEventListener("pointermove", (event) => selectCell(chart.findCell(event.offsetX, event.offsetY)));
  canvas.addEventListener("keydown", (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (step) selectCell({ view: views[views.indexOf(selected) + step] });
  });
  selectCell({});
}

showSummary();
showLegend();
showTables();
showTimeline();
