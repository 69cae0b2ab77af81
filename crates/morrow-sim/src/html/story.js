// Explains a run in sentences, each derived from what the run recorded.

const NOTARIZE = 1, FINALIZE = 2, NULLIFY = 4, CONFLICT = 8, INVALID = 16;
const MAX_DESCRIBED_VIEWS = 6;
// A longer gap between blocks, in block intervals, is a stall even if no view failed.
const STALL_INTERVALS = 1.25;
// Matches the hostile actions that censor, delay or split a proposal.
const PROPOSAL_ACTION = /cut|censor|proposal|stale/;
// Matches the validators' states at the end of a message. The table of violations keeps them.
const STATUS_DUMP = /: validator \d+ has view=.*/;
const PROMISE_NAMES = {
  P1: "No fork", P2: "Receipts are durable", P3: "Leaders cannot be steered", P4: "Progress",
  P5: "Invalid shares are caught", P6: "Determinism", P7: "Each transfer at most once",
};

const getVoteBits = (view, validator) => parseInt(view.votes[validator], 32);
const listVoters = (view, bit) => [...view.votes].flatMap((_, index) => (getVoteBits(view, index) & bit ? [index] : []));
const listByRole = ({ roles }, role) => [...roles.keys()].filter((index) => roles[index] === role);
const describeActions = (view) => Object.entries(view.actions).map(([name, count]) => `${name} by ${count}`).join(", ");

function getOutcome(view) {
  if (view.certificates.includes("finalization")) return "finalized";
  if (view.certificates.includes("nullification")) return "nullified";
  return view.certificates.includes("notarization") ? "notarized" : "absent";
}

// Covers the whole run, including the time before stabilization and after the last block.
function findLongestGap({ blocks, report, scenario, views }) {
  const points = [{ view: 0, durable_ms: 0 }, ...blocks, { view: Infinity, durable_ms: report.duration_ms }];
  const gaps = points.slice(1).map((last, index) => ({ first: points[index], last, durationMs: last.durable_ms - points[index].durable_ms }));
  const { first, last, durationMs } = gaps.reduce((longest, gap) => (gap.durationMs > longest.durationMs ? gap : longest));
  // A block without a finalization of its own waits for a later view's.
  const lastView = views.find((view) => view.view >= last.view && getOutcome(view) === "finalized")?.view ?? Infinity;
  const gapViews = views.filter((view) => view.view > first.view && view.view <= lastView);
  const isStall = durationMs > STALL_INTERVALS * scenario.protocol.block_interval_ms
    || gapViews.some((view) => getOutcome(view) === "nullified");
  return { startMs: first.durable_ms, endMs: last.durable_ms, durationMs, views: gapViews, isStall, isOpen: last.view === Infinity };
}

function analyzeRun(run) {
  const blocks = new Map(run.blocks.map((block) => [block.view, block]));
  run.views.forEach((view, index) => {
    view.end_ms = run.views[index + 1]?.entered_ms ?? run.report.duration_ms;
    view.block = blocks.get(view.view);
    view.isManipulated = Object.keys(view.actions).some((name) => PROPOSAL_ACTION.test(name));
  });
  return { ...run, gap: findLongestGap(run) };
}

function describeAttack(run) {
  const { scenario, report: { counters }, views } = run;
  const lines = [], hostile = listByRole(run, "byzantine");
  if (hostile.length) {
    const behavior = scenario.behavior ? `${scenario.behavior} (${run.behavior_description})` : "the scenario's strategy";
    const led = views.filter((view) => hostile.includes(view.leader));
    const failedCount = led.filter((view) => getOutcome(view) === "nullified").length;
    lines.push(`The adversary controlled ${formatValidators(hostile)} and ran ${behavior}.`,
      `It led ${led.length} of ${formatCount(views.length, "view")}, of which ${failedCount} ended nullified.`);
    const actions = Object.entries(counters.attacks).map(([name, count]) => `${name} × ${formatNumber(count)}`);
    lines.push(actions.length ? `Its actions: ${actions.join(", ")}.` : "It took no hostile action in this run.");
  }
  if (scenario.twins.length) lines.push(`Two processes used each key of ${formatValidators(scenario.twins)}.`);
  if (scenario.crashed.length) lines.push(`The run never started ${formatValidators(scenario.crashed)}.`);
  const faults = [...Map.groupBy(scenario.faults, (fault) => fault.kind)].map(([kind, group]) => `${kind} × ${group.length}`);
  if (faults.length) lines.push(`Scheduled faults: ${faults.join(", ")}. The network was stable from ${formatSeconds(run.report.stabilization_ms)}.`);
  return lines.length ? lines : ["This run has no adversary and no scheduled fault."];
}

function describeProgress({ report, views }) {
  const listed = listDistinct(views.flatMap((view) => view.listed));
  const guardedCount = views.filter((view) => view.is_guarded).length;
  return `After stabilization, a block took at most ${formatCount(report.max_views_to_finalize, "view")}, against a limit of 5.`
    + (listed.length ? ` Skip lists took ${formatCount(listed.length, "proposer")} out of turn.` : "")
    + (guardedCount ? ` A committee replaced the single leader in ${formatCount(guardedCount, "guarded view")}.` : "");
}

// A promise is untested if the run produced nothing that could have broken it.
function listPromises(run) {
  const { report, blocks, views, quorum } = run;
  const transferCount = blocks.reduce((sum, block) => sum + block.transfer_count, 0);
  const conflictCount = views.filter((view) => listVoters(view, CONFLICT).length).length;
  const conflicts = conflictCount ? ` Faulty validators voted both ways in ${formatCount(conflictCount, "view")}, but no two conflicting certificates of ${quorum} votes appeared.` : "";
  const invalidCount = report.counters.invalid_shares;
  const evidence = {
    P1: [report.finalized_height, `Honest validators agreed on ${formatCount(report.finalized_height, "block")}.${conflicts}`, "No block was finalized."],
    P2: [blocks.length, `Of ${formatCount(blocks.length, "durable block")}, none had too few synced honest copies.`, "No block became durable."],
    P3: [views.length > 1, `The keys alone determined the seed and the leader of ${formatCount(views.length, "view")}.`, "No view ended."],
    P4: [Object.keys(report.views_to_finalize).length, describeProgress(run), "No view was finalized after stabilization."],
    P5: [invalidCount, `Of ${formatCount(invalidCount, "invalid vote")}, none counted as verified. No honest validator was blamed.`, "Nobody sent an invalid share."],
    P7: [transferCount, `The log holds ${formatCount(transferCount, "transfer")}, all validly signed and distinct.`, "No transfer was ordered."],
  };
  return Object.entries(evidence).map(([promise, [isTested, heldText, untestedText]]) => {
    const violations = report.violations.filter((violation) => violation.promise === promise);
    const lines = [...Map.groupBy(violations, (violation) => violation.check).values()]
      .map(([first]) => `${first.check} at ${formatSeconds(first.time_ms)}: ${first.message.replace(STATUS_DUMP, "")}.`);
    if (lines.length) return { promise, result: "broken", lines };
    return { promise, result: isTested ? "held" : "untested", lines: [isTested ? heldText : untestedText] };
  });
}

function describeViewOutcome({ quorum }, view) {
  const invalid = listVoters(view, INVALID);
  const describeVotes = (name, bit) => {
    const count = listVoters(view, bit).filter((index) => !invalid.includes(index)).length;
    const votes = formatCount(count, `valid ${name} vote`) + (invalid.length ? ` and ${invalid.length} invalid` : "");
    return count < quorum ? `${votes}, and needed ${quorum}` : `${votes}, but no honest validator obtained the certificate`;
  };
  if (getOutcome(view) === "finalized") {
    const proposal = view.proposed_ms === null ? "" : `was proposed at ${formatSeconds(view.proposed_ms)} and `;
    return proposal + (view.block ? `became durable at ${formatSeconds(view.block.durable_ms)}` : "was finalized, but never durable");
  }
  if (view.certificates.includes("notarization")) return `was notarized, then had ${describeVotes("finalize", FINALIZE)}`;
  if (view.proposed_ms !== null) return `had ${describeVotes("notarize", NOTARIZE)}`;
  return `had no proposal and ${getOutcome(view) === "nullified" ? "was nullified" : "did not end"}`;
}

function describeGap(run) {
  const { gap, scenario, report, roles } = run;
  if (!gap.isStall) {
    return [`There was no stall. The longest gap between durable blocks was ${formatMilliseconds(gap.durationMs)}, `
      + `at a block interval of ${formatMilliseconds(scenario.protocol.block_interval_ms)}.`];
  }
  const end = gap.isOpen ? "the end of the run" : formatSeconds(gap.endMs);
  const lines = [`No block became durable for ${formatSeconds(gap.durationMs)}, from ${formatSeconds(gap.startMs)} to ${end}.`];
  if (gap.startMs < report.stabilization_ms) lines.push("It began before stabilization, when progress is not promised.");
  const faults = scenario.faults.filter((fault) => fault.at_ms < gap.endMs && fault.at_ms + fault.duration_ms >= gap.startMs);
  for (const [kind, group] of Map.groupBy(faults, (fault) => fault.kind)) {
    lines.push(`It overlaps ${formatCount(group.length, `${kind} fault`)} at ${formatValidators(listDistinct(group.flatMap((fault) => fault.validators)))}.`);
  }
  for (const view of gap.views.slice(0, MAX_DESCRIBED_VIEWS)) {
    const actions = describeActions(view);
    lines.push(`${view.is_guarded ? "Guarded view" : "View"} ${view.view}, with ${roles[view.leader]} leader ${view.leader}, `
      + `${describeViewOutcome(run, view)}${actions && ` (${actions})`}.`);
  }
  if (gap.views.length > MAX_DESCRIBED_VIEWS) lines.push(`The stall spans ${formatCount(gap.views.length - MAX_DESCRIBED_VIEWS, "more view")}.`);
  return lines;
}

function describeBlame(run) {
  const { views, roles, report } = run;
  const entries = views.flatMap(({ view, blamed }) => blamed.map(([validator, offense]) => ({ view, validator, offense })));
  const lines = [...Map.groupBy(entries, ({ validator, offense }) => `${roles[validator]} ${offense}`).values()].map((group) =>
    `Honest validators blamed ${roles[group[0].validator]} ${formatValidators(group.map((entry) => entry.validator))} for ${group[0].offense}, first in view ${group[0].view}.`);
  if (!lines.length) lines.push("Nobody was blamed.");
  const unblamed = report.byzantine.filter((index) => !report.attributed.includes(index));
  if (unblamed.length) lines.push(`Honest validators found no provable offense by faulty ${formatValidators(unblamed)}.`);
  for (const [role, listed] of Map.groupBy(listDistinct(views.flatMap((view) => view.listed)), (index) => roles[index])) {
    lines.push(`After a failed or late turn, skip lists held ${role} ${formatValidators(listed)}.`);
  }
  return lines;
}

