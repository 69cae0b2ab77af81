//! A change in plain words.

use std::time::{Duration, UNIX_EPOCH};

use morrow_dkg::ProposedChange;
use morrow_types::{Change, EpochMember, Parameters, get_fault_count};

use crate::report::describe_skip_cost;

/// The start of the year 10000, which RFC 3339 cannot express.
const MAX_DATE_MS: u64 = 253_402_300_800_000;

type Properties = Vec<(&'static str, String)>;

pub fn format_member(member: &EpochMember) -> String {
    format!("{} (member {})", member.name.escape_debug(), member.id)
}

pub fn format_members(members: &[&EpochMember]) -> String {
    match members {
        [] => "nobody".to_owned(),
        _ => Vec::from_iter(members.iter().map(|member| format_member(member))).join(", "),
    }
}

/// Lists every difference from the current configuration.
pub fn describe_change(proposed: &ProposedChange) -> String {
    let (current, next) = (&proposed.current.change, &proposed.change);
    let mut lines = vec![format!(
        "This change starts epoch {} of network {}.",
        next.epoch, next.network
    )];
    let removed = current
        .members
        .iter()
        .filter(|member| next.find_member(member.id).is_none());
    lines.extend(removed.map(|member| format!("- Removes {}.", format_member(member))));
    for member in &next.members {
        let (name, properties) = (format_member(member), list_member_properties(member));
        match current.find_member(member.id) {
            Some(previous) => lines.extend(describe_differences(
                &name,
                list_member_properties(previous),
                properties,
            )),
            None => {
                lines.push(format!(
                    "- Adds {name}, which will vote and read every payment."
                ));
                lines.extend(
                    properties
                        .iter()
                        .map(|(property, value)| format!("    {property}: {value}")),
                );
            }
        }
    }
    lines.extend(describe_differences(
        "the network",
        list_network_properties(current, proposed.current.get_quorum()),
        list_network_properties(next, proposed.current.get_next_quorum(next)),
    ));
    lines.push(if next.has_fresh_key() {
        "- Replaces the group key and every share. Offline verifiers then need `morrow genesis update`.".to_owned()
    } else {
        "- Keeps the current shares.".to_owned()
    });
    let absent = proposed.list_absent_members();
    if !absent.is_empty() {
        lines.push(format!(
            "- Has no fresh card from {}, and uses the recorded one: any earlier copy of their key files also yields their next share, and {}.",
            format_members(&absent),
            describe_skip_cost(next.members.len(), absent.len())
        ));
    }
    lines.push(match next.activation_ms {
        0 => "- Can activate as soon as it is submitted.".to_owned(),
        MAX_DATE_MS.. => "- Cannot activate before the year 10000.".to_owned(),
        time_ms => format!(
            "- Cannot activate before {}.",
            humantime::format_rfc3339(UNIX_EPOCH + Duration::from_millis(time_ms))
        ),
    });
    lines.push(format!("Digest: {}", proposed.compute_digest()));
    lines.join("\n")
}

fn describe_differences(owner: &str, current: Properties, next: Properties) -> Vec<String> {
    (current.into_iter().zip(next))
        .filter(|(current, next)| current != next)
        .map(|((property, old), (_, new))| {
            format!("- Changes the {property} of {owner} from {old} to {new}.")
        })
        .collect()
}

/// The pattern is exhaustive, so that a new field cannot be left out of the description.
fn list_member_properties(member: &EpochMember) -> Properties {
    let EpochMember {
        id: _,
        name,
        identity,
        admin_key,
        lane,
    } = member;
    let rate_cap = lane
        .max_bytes_per_second
        .map_or("none".to_owned(), |rate| format!("{rate} bytes per second"));
    vec![
        ("name", name.escape_debug().to_string()),
        ("identity key", identity.to_string()),
        ("admin key", admin_key.to_string()),
        ("lane weight", lane.weight.to_string()),
        ("rate cap", rate_cap),
    ]
}

fn list_network_properties(change: &Change, quorum: usize) -> Properties {
    let Parameters {
        block_interval_ms,
        delay_bound_ms,
        clock_skew_ms,
        transfer_lifetime_ms,
        guard_committee_size,
    } = change.parameters;
    let member_count = change.members.len();
    vec![
        ("member count", member_count.to_string()),
        ("quorum", quorum.to_string()),
        (
            "tolerated fault count",
            get_fault_count(member_count).to_string(),
        ),
        ("protocol version", change.protocol_version.to_string()),
        ("block interval", format!("{block_interval_ms} ms")),
        ("delay bound", format!("{delay_bound_ms} ms")),
        ("clock skew limit", format!("{clock_skew_ms} ms")),
        ("transfer lifetime", format!("{transfer_lifetime_ms} ms")),
        ("guard committee size", guard_committee_size.to_string()),
        (
            "data budget",
            format!("{} bytes per second", change.get_data_budget()),
        ),
    ]
}
