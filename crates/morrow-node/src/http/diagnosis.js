"use strict";
// Derives from a report what is wrong, whether the cause is local, and which banks to call.

// Peers appear absent for this long after a start, until they have reconnected and voted.
const STARTUP_DURATION_MS = 10000;

// A bank with more broken links is listed with their number.
const MAX_NAMED_LINKS = 3;

// The peer states that an offense proves. No local fault causes them.
const OFFENDER_STATES = ["invalid votes", "conflicting votes"];

const OFFENSE_DESCRIPTIONS = {
  "invalid-share": "sent a vote with an invalid share",
  "invalid-identity": "sent a vote with an invalid identity signature",
  "conflicting-votes": "sent conflicting votes",
  "forged-certificate": "sent a forged certificate",
  "invalid-batch": "sent an invalid batch",
  "invalid-fragment": "sent an invalid fragment",
  "invalid-block": "sent invalid block data",
  "malformed-message": "sent a malformed message",
};

// By participation, the level, headline and advice for a validator that only follows the log.
const FOLLOWER_DIAGNOSES = {
  "joiner": ["warning", "This validator is waiting to join",
    "Members admit it once its change is submitted. It then downloads the log, and votes after the handover."],
  "departed": ["warning", "This validator has left the network",
    "A change has removed it, and members refuse its connections. Stop it, remove it from node lists, and check that its share is erased."],
  "missing-share": ["bad", "This validator lacks its share",
    "It counts as a failed member until `morrow reconfigure finish` has written its share of this epoch."],
  "unsupported-protocol": ["bad", "This validator needs an upgrade",
    "It counts as a failed member, until the binary of this epoch's protocol version is installed. `releases` in /status.json names the cause."],
  "awaiting-generation": ["warning", "This validator is waiting for the new generation",
    "It votes once a quorum has run `morrow recover install` and has started."],
  "below-min-epoch": ["warning", "This validator is waiting for a later epoch",
    "It votes once a peer has proven the epoch in --min-epoch. If this lasts, check that value and the peers' addresses."],
};

function getPeerState(report, validator) {
  // A follower gets no votes, and members may refuse its connections.
  if (report.status.participation !== "member") return validator.is_connected ? "connected" : "not connected";
  if (!validator.is_connected) return "disconnected";
  if (validator.isSilent) return "silent";
  if (validator.hasInvalidVotes) return "invalid votes";
  if (validator.offenses.includes("conflicting-votes")) return "conflicting votes";
  // No validator is in service during a stall, so only the votes tell peers apart.
  if (report.stall) return validator.hasVote ? "voting" : "not voting";
  if (report.unready_reason) return "reachable";
  return validator.is_in_service ? "in service" : "out of service";
}

function listValidators(report) {
  const { status } = report;
  return report.members.map((member, index) => {
    const { id = index } = member, peer = status.peers[id];
    const isSilent = status.participation === "member" && id !== status.index
      && (peer.silent_ms ?? Infinity) > report.silence_timeout_ms;
    const validator = {
      ...member, ...peer, id, isSilent,
      // A silent proposer's turns are skipped even if it is not on the skip list.
      isSkipped: peer.is_skipped || isSilent,
      isSelf: id === status.index,
      hasVote: status.finalized_height > status.durable_height ? peer.has_stored : peer.has_voted,
      hasInvalidVotes: peer.offenses.some((offense) => ["invalid-share", "invalid-identity"].includes(offense)),
    };
    const state = validator.isSelf ? "this validator" : getPeerState(report, validator);
    const isFailed = !["this validator", "in service", "voting", "reachable", "connected", "not connected"].includes(state);
    const offenses = peer.offenses.map((offense) => OFFENSE_DESCRIPTIONS[offense] ?? offense);
    if (member.has_twin) offenses.push("runs its key in two processes");
    return { ...validator, state, isFailed, offenses };
  });
}

// Returns a diagnosis if peers or the log say why the network orders no transfers.
function diagnoseKnownHalt({ status, stall, lacks_batch_storage, unready_reason: reason }) {
  const createDiagnosis = (state, headline, listCauses = () => []) =>
    ({ state, level: "bad", headline, advice: `This validator is not ready: ${reason}.`, scope: "Network-wide", margin: 0, listCauses });
  if (!reason) return null;
  if (status.needs_generation) {
    return createDiagnosis("needs-generation", "Too few validators can vote", (it) => (it.cannot_vote ? ["cannot vote"] : []));
  }
  if (status.missing_finalized_view !== null) return createDiagnosis("missing-blocks", "No peer supplies the final blocks");
  if (lacks_batch_storage && !stall) {
    return createDiagnosis("full-disks", "Full disks have stopped new transfers", (it) => (it.is_disk_full ? ["disk is full"] : []));
  }
  return null;
}

// Returns a diagnosis if the cause is known, or if this validator's own state keeps it from judging its peers.
function diagnoseCause(report, validators) {
  const { status, unready_reason: reason } = report;
  const createDiagnosis = (state, level, headline, advice, scope = "Local") =>
    ({ state, level, headline, advice, scope, margin: null });
  if (report.has_local_fault) {
    return createDiagnosis("local-fault", "bad", "This validator has a fault", `Check this machine: ${reason}.`);
  }
  if (status.participation !== "member") {
    const [level, headline, advice] = FOLLOWER_DIAGNOSES[status.participation];
    const isConnected = validators.some(({ state }) => state === "connected");
    const scope = isConnected || status.participation === "departed" ? "None" : "No peer is connected";
    return createDiagnosis(status.participation, level, headline, advice, level === "bad" ? "Local" : scope);
  }
  const failedCount = validators.filter(({ isFailed, state }) => isFailed && !OFFENDER_STATES.includes(state)).length;
  if (report.uptime_ms < STARTUP_DURATION_MS && (reason || failedCount > 0)) {
    return createDiagnosis("starting", "warning", "This validator is starting", "It is connecting to its peers and catching up.");
  }
  const halt = diagnoseKnownHalt(report);
  // Peers that cannot vote count as failed, although their claims show that they are reachable.
  if (halt && status.needs_generation) return halt;
  if (failedCount > validators.length / 2) {
    return createDiagnosis("cut-off", "bad", "This validator appears to be cut off",
      `${failedCount} of its ${validators.length - 1} peers appear to have failed at once. Check this machine's network and firewall first. `
      + "If another bank's page shows the same, the outage is network-wide. "
      + "If the log says that peers refuse this validator's identity key, it has missed a change of members instead.",
      // A peer that still answers shows that this machine has a network.
      failedCount === validators.length - 1 ? "Probably local" : "Network-wide or a partition");
  }
  if (halt) return halt;
  const isBehind = status.network_height > status.finalized_height || (status.is_network_height_known && !report.stall);
  if (reason && isBehind) {
    return createDiagnosis("catching-up", "warning", "This validator is catching up",
      `It is at height ${status.durable_height}, and the network is at ${status.network_height}.`);
  }
  if (!status.is_network_height_known && validators.length - failedCount >= report.quorum) {
    return createDiagnosis("unanswered", "bad", "No quorum answers this validator",
      "It still receives its peers' messages. If this lasts, check this machine's outgoing traffic.", "Probably local");
  }
  return null;
}

function diagnoseStall({ status, quorum, view_in_epoch }, validators) {
  const round = status.finalized_height > status.durable_height ? `Block ${status.durable_height + 1}` : `View ${view_in_epoch}`;
  const voteCount = validators.filter((validator) => validator.hasVote).length;
  const votes = voteCount < quorum ? `${round} has ${voteCount} of ${quorum} required votes.`
    : `${round} has votes from ${voteCount} validators, but no ${quorum} valid ones agree.`;
  const missingCount = quorum - validators.filter((validator) => !validator.isFailed).length;
  const advice = missingCount > 0 ? `${votes} At least ${missingCount} of the banks below must return.` : votes;
  return { state: "stalled", level: "bad", headline: "The network has stalled", advice, scope: "Network-wide", margin: 0 };
}

// Returns a function that names a validator's broken links. Either end can cause one, so a link is listed
// for the end that has more of them, and for the peer at the other end of this validator's own.
function createLinkLister(report, validators) {
  const links = new Map(validators.map(({ id }) => [id, []]));
  const byId = new Map(validators.map((validator) => [validator.id, validator]));
  for (const [left, right] of report.broken_links) {
    links.get(left).push(byId.get(right));
    links.get(right).push(byId.get(left));
  }
  return ({ id }) => {
    const others = links.get(id);
    if (!others.some((other) => other.isSelf || links.get(other.id).length <= others.length)) return [];
    const names = others.length > MAX_NAMED_LINKS ? `${others.length} validators` : others.map(({ name }) => name).join(", ");
    return [`broken or slow link to ${names}`];
  };
}

function diagnoseMargin(report, validators) {
  const listCauses = createLinkLister(report, validators);
  // An offender is one of the f tolerated faults, even while it votes.
  const isCorrect = ({ is_in_service, isFailed, offenses }) => is_in_service && !isFailed && offenses.length === 0;
  const serviceCount = Math.min(validators.filter(isCorrect).length, report.in_service_count);
  const margin = Math.max(0, serviceCount - report.quorum);
  const isLocal = validators.some((validator) => validator.isSelf && !validator.is_in_service);
  const isRemote = validators.some((validator) => validator.isFailed || validator.offenses.length > 0);
  const hasBrokenLink = report.broken_links.length > 0;
  const scope = isLocal ? (isRemote ? "Local and remote" : "Local")
    : isRemote ? "At other banks" : hasBrokenLink ? "Between banks" : "None";
  const counts = `${serviceCount} of ${validators.length} validators are in service without an offense, and a block needs ${report.quorum}.`;
  const isSafeToStop = margin > 0 && !report.unsafe_reason;
  const dependence = serviceCount < report.quorum ? " Blocks depend on validators that are out of service." : "";
  const advice = `${counts}${dependence} ${isSafeToStop ? "It is safe to stop one validator." : "Do not stop any validator."}`;
  if (margin === 0) {
    const hasOffender = validators.some(({ offenses }) => offenses.length > 0);
    // A stall is reported only after a timeout, which a closed connection need not wait for.
    const reachableCount = validators.filter(({ state }) => !["disconnected", "silent"].includes(state)).length;
    const headline = reachableCount < report.quorum ? "Fewer than a quorum of validators are reachable"
      : hasOffender ? "The network tolerates no further fault" : "One more failure would stop the network";
    return { state: "no-margin", level: "bad", headline, advice, scope, margin, listCauses };
  }
  const isDegraded = isLocal || 2 * margin <= validators.length - report.quorum;
  const headline = `The network tolerates ${margin} more ${margin === 1 ? "failure" : "failures"}`;
  return { state: isDegraded ? "degraded" : "healthy", level: isDegraded ? "warning" : "good", headline, advice, scope, margin, listCauses };
}

// `margin` is the number of further failures that the network tolerates, or null if it is unknown.
function diagnoseReport(report, validators) {
  const diagnosis = diagnoseCause(report, validators)
    ?? (report.unready_reason ? diagnoseStall(report, validators) : diagnoseMargin(report, validators));
  // An offense is proven by its message, so it holds even while the problem is local.
  const listReasons = ({ isFailed, state, offenses }) =>
    (diagnosis.margin !== null && isFailed && !OFFENDER_STATES.includes(state) ? [state, ...offenses] : offenses);
  const { listCauses = () => [] } = diagnosis;
  const calls = validators.filter((validator) => !validator.isSelf)
    .map((validator) => ({ name: validator.name, reason: [...listCauses(validator), ...listReasons(validator)].join("; ") }));
  return { ...diagnosis, calls: calls.filter((call) => call.reason) };
}
