//! The peers' rows of `docs/reference/limits.md`.

use morrow_types::{Channel, DEFAULT_DATA_BUDGET, Parameters};

use super::limits::MeshLimits;
use super::liveness::{BULK_IDLE_INTERVAL, CONTROL_IDLE_INTERVAL, REPLY_TIMEOUT};
use super::relay::CONTROL_BYTE_RATE;
use crate::descriptors::MAX_TUNNELS;
use crate::limits_page::{VALIDATOR_COUNT, format_bytes};

/// Returns the cells of the control and the bulk channel.
fn format_sizes(get_byte_count: impl Fn(Channel, MeshLimits) -> usize) -> String {
    let format_cell = |channel| {
        let parameters = Parameters::default();
        let limits = MeshLimits::new(channel, VALIDATOR_COUNT, &parameters, DEFAULT_DATA_BUDGET);
        format_bytes(get_byte_count(channel, limits))
    };
    [Channel::Control, Channel::Bulk]
        .map(format_cell)
        .join(" | ")
}

pub fn render_rows() -> String {
    let message_sizes = format_sizes(|channel, _| channel.get_max_message_bytes());
    let queue_sizes = format_sizes(|_, limits| limits.queue_bytes);
    let rates = format_sizes(|_, limits| limits.cost_per_second);
    let [control_silence, bulk_silence] =
        [CONTROL_IDLE_INTERVAL, BULK_IDLE_INTERVAL].map(|interval| interval + REPLY_TIMEOUT);
    let total_rate = format_bytes(MeshLimits::get_total_bulk_rate(
        DEFAULT_DATA_BUDGET as usize,
    ));
    let relay_rate = format_bytes(CONTROL_BYTE_RATE);
    format!(
        "\
| Message | {message_sizes} | It is refused, and the peer is blamed. |
| Send queue per peer | {queue_sizes} | Messages are dropped, and resent later. |
| Unrequested traffic per peer and second | {rates} | The peer is not read. |
| The same from all peers together | | {total_rate} | A peer is read only at its lane's guaranteed rate, plus one part in n of this total. |
| Silence after data was sent | {REPLY_TIMEOUT:?} | {REPLY_TIMEOUT:?} | The peer is dialed again. |
| Silence of an idle connection | {control_silence:?} | {bulk_silence:?} | The same |
| Relayed traffic per second, in at most {MAX_TUNNELS} [tunnels](../internals/architecture.md#broken-links) | {relay_rate} | Half the data budget | The tunnel is not read. Each requester is guaranteed one part in f + 1 of the bytes. A full relay closes tunnels of the requester that has most. |"
    )
}
