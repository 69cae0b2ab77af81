"use strict";
// All values are inserted as text, because validator names come from other members.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const SAMPLE_WINDOW_MS = 30000;

// Recent reports with their arrival times, oldest first. Rates are differences between them.
let samples = [];

function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function setChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatNumber(value) {
  return Math.round(value).toLocaleString("en-US");
}

function formatDuration(milliseconds) {
  if (milliseconds === null) return "never";
  return milliseconds < 1000 ? `${milliseconds} ms` : `${(milliseconds / 1000).toFixed(1)} s`;
}

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

// Returns the upper bound of the histogram bucket that holds the quantile.
function formatLatency(first, last, quantile) {
  const count = last.receipt_count - first.receipt_count;
  if (count === 0) return "no receipts";
  const bucket = last.receipt_buckets.find(
    ([, total], index) => total - first.receipt_buckets[index][1] >= quantile * count);
  if (!bucket) return `> ${last.receipt_buckets.at(-1)[0]} s`;
  return `≤ ${bucket[0]} s`;
}

function getNotices(report) {
  const { status } = report;
  const twins = report.members.filter((member) => member.has_twin).map((member) => member.id);
  return [
    report.unready_reason ? [`Not ready: ${report.unready_reason}.`, "bad"]
      : report.unsafe_reason ? [`Ready, but do not stop any validator: ${report.unsafe_reason}.`, "warning"]
      : ["Ready. It is safe to stop one validator.", "good"],
    [report.stall && `Stalled: ${report.stall}.`, "bad"],
    [status.has_twin && "Another process votes with this validator's key. Stop one of them.", "bad"],
    [report.abstention && `Not voting: ${report.abstention}.`, "warning"],
    [status.network_height > status.durable_height + 1 && `The network is at height ${formatNumber(status.network_height)}.`, "warning"],
    [report.incomplete_reason && `Not whole: ${report.incomplete_reason}.`, "warning"],
    ...status.packages.map(({ activation_ms, unprepared }) => [
      `A change is pending from ${new Date(activation_ms).toUTCString()}. Unprepared members: ${unprepared.join(", ") || "none"}.`, "warning",
    ]),
    [twins.length && `Indexes of the validators whose key two processes use: ${twins.join(", ")}.`, "warning"],
    [status.offenders.length && `Indexes of the offenders: ${status.offenders.join(", ")}.`, "warning"],
  ].filter(([text]) => text);
}

function getFigures(report) {
  const { status } = report;
  const [first, last] = [samples[0], samples.at(-1)];
  const seconds = (last.time - first.time) / 1000;
  const rate = seconds ? formatNumber((report.transfer_count - first.report.transfer_count) / seconds) : "…";
  const connectedCount = report.members.filter((member) => member.is_connected).length;
  return [
    ["Durable height", formatNumber(status.durable_height)],
    ["Finalized height", formatNumber(status.finalized_height)],
    ["First stored height", formatNumber(report.first_height)],
    ["Latest block age", formatDuration(report.block_age_ms)],
    [status.is_guarded ? "View (guarded)" : "View", formatNumber(status.view)],
    ["Leader", status.leader],
    ["Mode", status.mode],
    ["Timeout backoff", formatDuration(status.backoff_ms)],
    ["Upload limit", `${formatBytes(status.upload_bytes_per_second)}/s`],
    ["Skipped proposers", status.peers.filter((peer) => peer.is_skipped).length],
    ["Connected peers", `${connectedCount} of ${report.members.length - 1}`],
    ["Transfers per second", rate],
    ["Receipt latency p50", formatLatency(first.report, report, 0.5)],
    ["Receipt latency p99", formatLatency(first.report, report, 0.99)],
    ["Pending submissions", formatNumber(status.pending_transfer_count)],
    ["Offenders", status.offenders.length],
    ["Free disk space", formatBytes(report.disk_free_bytes)],
  ];
}

function createValidatorRow({ status, unready_reason }, member) {
  const [index, peer] = [member.id, status.peers[member.id]];
  const isSelf = index === status.index;
  const isStoring = status.finalized_height > status.durable_height;
  const formatVote = (hasVote) => (hasVote ? ["yes", "good"] : unready_reason ? ["missing", "bad"] : ["–", "muted"]);
  const cells = [
    [index],
    [member.name + (index === status.leader ? " (leader)" : "") + (peer.is_skipped ? " (skipped as proposer)" : "")],
    isSelf ? ["this validator", "muted"] : !member.is_connected ? ["disconnected", "bad"]
      : member.is_in_service ? ["in service", "good"] : ["connected, out of service", "warning"],
    isSelf ? ["–", "muted"] : [formatDuration(peer.silent_ms)],
    formatVote(peer.has_voted),
    isStoring ? formatVote(peer.has_stored) : ["–", "muted"],
    [formatNumber(peer.lane_ordered_index)],
    [formatBytes(peer.lane_pending_bytes)],
    [peer.offenses.join(", "), "bad"],
  ];
  const row = document.createElement("tr");
  row.append(...cells.map(([text, className]) => createElement("td", text, className)));
  return row;
}

function renderReport(report) {
  const { status, members } = report;
  const keys = report.key_origin === "dealer" ? " · development keys" : "";
  document.title = `${members.find((member) => member.id === status.index)?.name ?? "Not a member"} · Morrow`;
  setChildren("title", [document.title]);
  setChildren("identity", [
    `Validator ${status.index} · epoch ${status.epoch} with ${members.length} members · quorum ${report.quorum} · version ${report.version}${keys} · network ${report.network_id}`,
  ]);
  setChildren("notices", getNotices(report).map(([text, className]) => createElement("p", text, className)));
  setChildren("figures", getFigures(report).map(([label, value]) => {
    const figure = document.createElement("div");
    figure.append(createElement("dt", label), createElement("dd", value));
    return figure;
  }));
  const hasProblem = (member) =>
    (!member.is_in_service && member.id !== status.index) || status.peers[member.id].offenses.length > 0;
  const problems = members.filter(hasProblem);
  setChildren("order", [problems.length ? "(those out of service and offenders first)" : ""]);
  const rows = new Set([...problems, ...members]);
  setChildren("validators", [...rows].map((member) => createValidatorRow(report, member)));
}

async function refreshPage() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const sample = { report: await response.json(), time: performance.now() };
    // Counters start again when the validator restarts.
    const isUsable = ({ report, time }) =>
      sample.time - time <= SAMPLE_WINDOW_MS && report.transfer_count <= sample.report.transfer_count;
    samples = [...samples.filter(isUsable), sample];
    renderReport(sample.report);
    document.body.className = "";
  } catch (error) {
    samples = [];
    document.body.className = "stale";
    setChildren("notices", [createElement("p", `The validator does not answer: ${error.message}`, "bad")]);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
