
// Renders the page. All values are inserted as text, because validator names come from other members.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const SAMPLE_WINDOW_MS = 30000;
const MIN_RATE_WINDOW_MS = 2500;
const NO_SAMPLES = "no samples";
const MODE_DESCRIPTIONS = {
  "normal": "one block per interval",
  "short-interval": "more blocks, after a late one",
  "overloaded": "this machine is short of CPU",
};

const PREPARATION_PROBLEMS = {
  "unsupported-protocol": "it has no usable binary for the next protocol version",
  "combined-upgrade": "the change alters more than the protocol version",
  "missing-share": "it has not loaded its next share",
  "unusable-key-files": "it cannot read its next key file, or cannot erase its current one",
  "lost-votes": "it has lost its vote log",
  "missing-blocks": "it lacks blocks",
};

// Recent reports with their arrival times, oldest first. Rates are differences between them.
let samples = [];
let updatedAt = null;

function createElement(tag, content, className = "") {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...[content].flat());
  return element;
}

// Changes only the nodes that differ, because replacing a node clears a selection in it.
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.isEqualNode(child)) return;
    else if (current.nodeName !== child.nodeName) current.replaceWith(child);
    else if (child instanceof Text) current.data = child.data;
    else {
      current.className = child.className;
      patchChildren(current, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function setContent(id, content) {
  patchChildren(document.getElementById(id), [...createElement("div", content).childNodes]);
}

function formatNumber(value) {
  return Math.round(value).toLocaleString("en-US");
}

function formatDuration(milliseconds) {
  if (milliseconds === null) return "never";
  if (milliseconds >= 120000) return `${formatNumber(milliseconds / 60000)} min`;
  return milliseconds < 1000 ? `${Math.round(milliseconds)} ms` : `${(milliseconds / 1000).toFixed(1)} s`;
}

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

// Returns the upper bound of the histogram bucket that holds the quantile.
function formatQuantile(name, quantile) {
  const [first, last] = [samples[0].report, samples.at(-1).report];
  const count = last[`${name}_count`] - first[`${name}_count`], buckets = last[`${name}_buckets`];
  if (count === 0) return NO_SAMPLES;
  const bucket = buckets.find(([, total], index) => total - first[`${name}_buckets`][index][1] >= quantile * count);
  return bucket ? `≤ ${bucket[0]} s` : `> ${buckets.at(-1)[0]} s`;
}

function formatStealTime(first, last) {
  if (last.report.steal_ms === null || last.time - first.time < MIN_RATE_WINDOW_MS) return NO_SAMPLES;
  return `${((100 * (last.report.steal_ms - first.report.steal_ms)) / (last.time - first.time)).toFixed(1)}%`;
}

// Returns, by member id, the percentage of recent rounds in which its vote completed the quorum.
function listCompletionPercentages({ status }) {
  const first = samples.find(({ report }) => report.status.epoch === status.epoch).report.status;
  const counts = status.peers.map((peer, id) => peer.quorum_completion_count - first.peers[id].quorum_completion_count);
  const total = counts.reduce((sum, count) => sum + count, 0);
  return counts.map((count) => (count > 0 ? `${formatNumber((100 * count) / total)}%` : ""));
}

// Transfers arrive a block at a time, so the window runs from one block to another.
function formatRate(first, last) {
  const getBlockTime = ({ report, time }) => time - report.block_age_ms;
  const windowMs = getBlockTime(last) - getBlockTime(first);
  if (windowMs < MIN_RATE_WINDOW_MS) return NO_SAMPLES;
  return formatNumber((1000 * (last.report.transfer_count - first.report.transfer_count)) / windowMs);
}

function createFigures(entries) {
  return entries.map(([label, value, note = ""]) => createElement("div", [
    createElement("dt", label),
    createElement("dd", value, value === NO_SAMPLES ? "muted" : ""),
    createElement("dd", note, "note"),
  ]));
}

function renderBanner({ state, level, headline, advice }) {
  document.body.dataset.state = state;
  document.getElementById("banner").className = level;
  setContent("headline", headline);
  setContent("advice", advice);
}

function describeChange({ activation_ms, unprepared, skipped, preparation, protocol_version }, report) {
  // Preparations arrive through the log, so an old log says nothing about the members.
  const label = report.unready_reason ? "This validator has not yet seen the preparation of" : "Unprepared members";
  return [
    `A change is pending from ${new Date(activation_ms).toUTCString()}. ${label}: ${unprepared.join(", ") || "none"}.`,
    skipped.length > 0 && `Skipped members, which count as failed after it: ${skipped.join(", ")}.`,
    preparation in PREPARATION_PROBLEMS && `This validator is not prepared: ${PREPARATION_PROBLEMS[preparation]}.`,
    ...report.releases.filter(release => release.protocol_version === protocol_version && release.cause).map(({ cause }) => `It ${cause}.`),
  ].filter(Boolean).join(" ");
}

function renderDiagnosis(report, diagnosis) {
  const { margin, scope, calls } = diagnosis;
  renderBanner(diagnosis);
  setContent("summary", createFigures([
    ["Further failures tolerated", margin === null ? "Unknown" : `${margin} of ${report.members.length - report.quorum}`],
    ["Problem", scope],
    ["Banks to call", calls.length || "None"],
  ]));
  const groups = new Map(calls.map(({ reason }) => [reason, calls.filter((call) => call.reason === reason)]));
  setContent("calls", [...groups].map(([reason, group]) =>
    createElement("li", [...group.map(({ name }) => createElement("bdi", name)), createElement("span", reason)])));
  const notices = [
    report.status.has_twin && "Another process votes with this validator's key. Stop one of them.",
    report.time_problem && `The time is unconfirmed: ${report.time_problem}.`,
    report.unready_reason && !diagnosis.advice.includes(report.unready_reason) && `This validator is not ready: ${report.unready_reason}.`,
    report.status.is_too_slow && "Final blocks are slow to become durable. Check the CPU, the disk and the link.",
    report.abstention && `This validator is not voting: ${report.abstention}.`,
    !report.unready_reason && report.incomplete_reason && `This validator's history is incomplete; ${report.incomplete_reason}.`,
    report.status.unconfirmed_members.length > 0
      && `Members not seen in epoch ${report.status.epoch}: ${report.status.unconfirmed_members.join(", ")}. `
      + `Each should start with --min-epoch ${report.status.epoch}.`,
    ...report.status.packages.map((change) => describeChange(change, report)),
    ...report.unsubmitted_changes.map((change) => `The approved change ${change.digest} waits for the readiness of these members: `
      + `${change.unready.join(", ") || "none"}. "morrow reconfigure status" says why.`),
  ];
  setContent("notices", notices.filter(Boolean).map((text) => createElement("li", text)));
}

function renderFigures(report, validators) {
  const { status } = report;
  const [first, last] = [samples[0], samples.at(-1)];
  const skipped = validators.filter((validator) => validator.isSkipped).map((validator) => validator.name);
  const leader = validators.find((validator) => validator.id === status.leader);
  const ownLane = status.peers[status.index];
  const formatByteRate = (bytesPerSecond = 0) => `${formatBytes(bytesPerSecond)}/s`;
  setContent("figures", createFigures([
    ["Durable height", formatNumber(status.durable_height), `finalized: ${formatNumber(status.finalized_height)}`],
    ["Latest block age", report.block_age_ms === null ? NO_SAMPLES : formatDuration(report.block_age_ms)],
    [status.is_guarded ? "View (guarded)" : "View", formatNumber(report.view_in_epoch), leader ? `leader: ${leader.name}` : "of the latest block"],
    ["Mode", status.mode, MODE_DESCRIPTIONS[status.mode]],
    ["Skipped proposers", skipped.length, skipped.length > 3 ? "marked in the table" : skipped.join(", ")],
    ["Delay estimate", formatDuration(status.delay_estimate_ms),
      status.quorum_round_trip_ms === null ? "no quorum answers" : `quorum round trip: ${formatDuration(status.quorum_round_trip_ms)}`],
    ["Timer lateness p99", formatQuantile("timer_lateness", 0.99), "this machine"],
    ["Steal time", formatStealTime(first, last), "withheld by the hypervisor"],
    ["Transfers per second", formatRate(first, last), "whole network"],
    ["Receipt latency p50", formatQuantile("receipt", 0.5), "this validator's clients"],
    ["Receipt latency p99", formatQuantile("receipt", 0.99), "this validator's clients"],
    ["Pending submissions", formatNumber(status.pending_transfer_count)],
    ["Data budget", formatByteRate(status.upload_bytes_per_second),
      `used: ${formatByteRate(status.data_usage_bytes_per_second)}${status.is_work_divided ? "; work is divided among peers" : ""}`],
    ["Own lane", formatByteRate(ownLane?.lane_usage_bytes_per_second),
      `allowed: ${formatByteRate(ownLane?.lane_budget_bytes_per_second)}; guaranteed: ${formatByteRate(ownLane?.lane_guaranteed_bytes_per_second)}`],
    ["Free disk space", formatBytes(report.disk_free_bytes), `first stored height: ${formatNumber(report.first_height)}`],
  ]));
}

function createValidatorRow(validator, diagnosis, completionPercentage) {
  const { isSelf, isFailed, state } = validator;
  const stateClass = isSelf || diagnosis.margin === null ? "muted" : isFailed ? "bad" : "good";
  const absentVote = diagnosis.state === "stalled" ? [validator.hasInvalidVotes ? "invalid" : "missing", "bad"] : [""];
  const cells = [
    [validator.id, "number"],
    [createElement("bdi", validator.name), "name"],
    [validator.relay === null ? state : `${state}, through a relay`, stateClass],
    [validator.isSkipped ? "skipped" : "", "warning"],
    validator.hasVote ? ["yes", "good"] : absentVote,
    [completionPercentage, "number"],
    [isSelf ? "" : formatDuration(validator.silent_ms), "number"],
    [formatBytes(validator.lane_pending_bytes), "number"],
    [validator.offenses.join("; "), "bad offenses"],
  ];
  const headings = document.querySelector("thead tr").cells;
  return createElement("tr", cells.map(([content, className], index) => {
    const cell = createElement("td", content, className);
    cell.dataset.label = headings[index].textContent;
    return cell;
  }));
}

function renderReport(report) {
  const validators = listValidators(report), diagnosis = diagnoseReport(report, validators);
  const name = validators.find((validator) => validator.isSelf)?.name ?? `Validator ${report.status.index}`;
  const keys = report.key_origin === "dealer" ? " · development keys" : "";
  document.title = `${name} · Morrow`;
  setContent("title", name);
  setContent("identity", `Morrow ${report.version} · validator ${report.status.index} · epoch ${report.status.epoch}${keys} · network ${report.network_id}`);
  renderDiagnosis(report, diagnosis);
  renderFigures(report, validators);
  const getPriority = (validator) => 4 * (validator.offenses.length > 0) + 2 * validator.isFailed + validator.isSkipped;
  const sorted = [...validators].sort((a, b) => getPriority(b) - getPriority(a));
  const percentages = listCompletionPercentages(report);
  setContent("validators", sorted.map((validator) => createValidatorRow(validator, diagnosis, percentages[validator.id])));
}

function renderStaleness(error) {
  const age = updatedAt === null ? "No data has arrived." : `The data below is ${formatDuration(Date.now() - updatedAt)} old.`;
  const advice = `${age} Check the process, and the route from this browser to it. The last error was: ${error.message}.`;
  renderBanner({ state: "stale", level: "bad", headline: "This validator does not answer", advice });
  ["summary", "calls", "notices"].forEach((id) => setContent(id, []));
}

// Counters start again at a restart, and include old blocks while the validator catches up.
function recordSample(report) {
  const time = performance.now();
  const isComparable = (sample) => !report.unready_reason && !sample.report.unready_reason
    && time - sample.time <= Math.min(SAMPLE_WINDOW_MS, report.uptime_ms);
  samples = [...samples.filter(isComparable), { report, time }];
}

async function refreshPage() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const report = await response.json();
    recordSample(report);
    renderReport(report);
    updatedAt = new Date();
    setContent("updated", `Updated at ${updatedAt.toLocaleTimeString("en-GB")}`);
  } catch (error) {
    samples = [];
    renderStaleness(error);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
