//! Compares a node list with the current members. A list runs out as members are replaced.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use morrow_api::OBSERVER_INDEX;
use morrow_api::proto::GetStatusResponse;
use morrow_types::{Configuration, LogVerifier, Network};
use tokio::time::{Instant, sleep, timeout};

use super::Connector;

const NODE_TIMEOUT: Duration = Duration::from_secs(3);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A survey opens a connection to every node, as often as a client's check of the group key does.
const SURVEY_INTERVAL: Duration = Duration::from_secs(30);
/// How often a warning is repeated while the result stays the same.
const WARNING_INTERVAL: Duration = Duration::from_secs(300);
/// The time to the next survey after one that found no current node, or missed a known epoch.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// What the nodes of a list report about themselves.
pub struct NodeSurvey {
    /// The latest configuration that a node has proven, or `None` in epoch 0.
    configuration: Option<Arc<Configuration>>,
    /// The URL and the status of each current member or observer, in the order of the list.
    pub current: Vec<(String, GetStatusResponse)>,
    /// The URLs of the validators that are not members of the latest epoch.
    pub departed_urls: Vec<String>,
    /// The number of other nodes that gave no status of this network.
    pub unavailable_count: usize,
    /// The listed current members, without those whose address answers as another node.
    listed_member_count: usize,
}

/// Returns whether `status` is that of an observer, or of a member of the epoch that it reports.
pub fn claims_membership(status: &GetStatusResponse) -> bool {
    status.validator_index == OBSERVER_INDEX || status.members.contains(&status.validator_index)
}

impl NodeSurvey {
    /// Asks all of `connectors` at once. With `genesis`, a validator that has missed its removal is
    /// recognized too, by the handover that another node proves.
    pub async fn query_nodes(
        connectors: &[Connector],
        genesis: Option<(&Network, &LogVerifier)>,
    ) -> Self {
        Self::query_nodes_after(connectors, genesis, None).await
    }

    /// Downloads no handover of an epoch up to that of `known`, which an earlier survey has verified.
    async fn query_nodes_after(
        connectors: &[Connector],
        genesis: Option<(&Network, &LogVerifier)>,
        known: Option<Arc<Configuration>>,
    ) -> Self {
        let known_epoch = known.as_ref().map_or(0, |it| it.change.epoch);
        let queries = connectors.iter().map(|connector| async move {
            (timeout(NODE_TIMEOUT, query_node(connector, genesis, known_epoch)).await).ok()?
        });
        let answers = join_all(queries).await;
        let configuration = (answers.iter().flatten())
            .filter_map(|(_, configuration)| configuration.clone())
            .chain(known)
            .max_by_key(|configuration| configuration.change.epoch);
        let mut survey = Self {
            configuration,
            current: Vec::new(),
            departed_urls: Vec::new(),
            unavailable_count: 0,
            listed_member_count: 0,
        };
        let founder_count = genesis.map_or(0, |(network, _)| network.get_founder_count());
        for (connector, answer) in connectors.iter().zip(answers) {
            survey.add_node(connector, answer.map(|(status, _)| status), founder_count);
        }
        survey
    }

    /// Surveys `connectors` now, whenever `get_epoch` rises, and every 30 s. Logs a warning
    /// for a list that needs an update. Passes each survey to `handle_survey`, with whether warnings are due.
    pub async fn monitor_nodes(
        connectors: &[Connector],
        genesis: (&Network, &LogVerifier),
        get_epoch: impl Fn() -> u64,
        mut handle_survey: impl FnMut(&Self, bool),
    ) -> Infallible {
        let (mut configuration, mut logged, mut logged_at) = (None, None, Instant::now());
        loop {
            let epoch = get_epoch();
            let survey = Self::query_nodes_after(connectors, Some(genesis), configuration).await;
            let result = (
                survey.describe_problem(),
                survey.listed_member_count,
                survey.get_epoch(),
            );
            let is_warning_due =
                logged.as_ref() != Some(&result) || logged_at.elapsed() >= WARNING_INTERVAL;
            if is_warning_due {
                (logged, logged_at) = (Some(result), Instant::now());
            }
            if let Some(problem) = survey.describe_problem().filter(|_| is_warning_due) {
                tracing::warn!("{problem}; update the node list and send SIGHUP");
            }
            let is_complete = !survey.current.is_empty() && survey.get_epoch() >= epoch;
            let interval = if is_complete {
                SURVEY_INTERVAL
            } else {
                RETRY_INTERVAL
            };
            handle_survey(&survey, is_warning_due);
            configuration = survey.configuration;
            let deadline = Instant::now() + interval;
            while get_epoch() <= epoch && Instant::now() < deadline {
                sleep(EPOCH_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns whether no listed validator is ready, as when full disks stop new transfers. A node that
    /// gives no status may be ready, so the unready validators must outnumber those nodes.
    pub fn lacks_ready_validator(&self) -> bool {
        let statuses = self.current.iter().map(|(_, status)| status);
        let mut validators = statuses.filter(|it| it.validator_index != OBSERVER_INDEX);
        validators.clone().count() > self.unavailable_count && !validators.any(|it| it.is_ready)
    }

    /// Describes a list that names a departed validator, or of which most nodes do not answer.
    pub fn describe_problem(&self) -> Option<String> {
        let (current_count, departed_count) = (self.current.len(), self.departed_urls.len());
        (departed_count > 0 || self.unavailable_count > current_count).then(|| {
            format!(
                "the node list is running out: {current_count} nodes are current, {} give no \
                 status, and {departed_count} are not members {:?}",
                self.unavailable_count, self.departed_urls
            )
        })
    }

    /// Describes a list that names fewer than a quorum of the current members of `genesis`'s network.
    pub fn describe_missing_quorum(&self, genesis: &Network) -> Option<String> {
        let (member_count, quorum) = match &self.configuration {
            Some(latest) => (latest.change.members.len(), latest.get_quorum()),
            None => (genesis.get_founder_count(), genesis.quorum),
        };
        let count = self.listed_member_count;
        (count < quorum).then(|| {
            format!(
                "the node list has {count} of {member_count} members under their own index, expected at least {quorum}"
            )
        })
    }

    /// A departed validator is usually shut down, and may lie, so its listed id counts before its
    /// status. An observer is listed under any id.
    fn add_node(
        &mut self,
        connector: &Connector,
        status: Option<GetStatusResponse>,
        founder_count: usize,
    ) {
        let (url, change) = (
            connector.get_url().to_owned(),
            self.configuration.as_ref().map(|latest| &latest.change),
        );
        let claimed_index = status.as_ref().map(|status| status.validator_index);
        if connector.listed_member.is_none() {
            let is_member =
                |status| claimed_index != Some(OBSERVER_INDEX) && self.is_current(status);
            self.listed_member_count += usize::from(status.as_ref().is_none_or(is_member));
        }
        if let Some(member) = connector.listed_member
            && claimed_index != Some(OBSERVER_INDEX)
        {
            if change.is_some_and(|change| change.has_departed(member)) {
                return self.departed_urls.push(url);
            }
            let id_count = change.map_or(founder_count, |change| change.next_member_id.as_usize());
            let has_own_index = claimed_index.is_none_or(|index| index == u32::from(member.0));
            self.listed_member_count += usize::from(member.as_usize() < id_count && has_own_index);
        }
        match status {
            Some(status) if self.is_current(&status) => self.current.push((url, status)),
            Some(_) => self.departed_urls.push(url),
            None => self.unavailable_count += 1,
        }
    }

    fn get_epoch(&self) -> u64 {
        (self.configuration.as_ref()).map_or(0, |configuration| configuration.change.epoch)
    }

    fn is_current(&self, status: &GetStatusResponse) -> bool {
        match &self.configuration {
            Some(configuration) if status.validator_index != OBSERVER_INDEX => {
                let mut members = configuration.change.members.iter();
                members.any(|member| u32::from(member.id.0) == status.validator_index)
            }
            _ => claims_membership(status),
        }
    }
}

async fn query_node(
    connector: &Connector,
    genesis: Option<(&Network, &LogVerifier)>,
    known_epoch: u64,
) -> Option<(GetStatusResponse, Option<Arc<Configuration>>)> {
    let status = connector.get_status().await.ok()?;
    let handover = match genesis {
        Some((network, _)) if status.network_id[..] != network.id.0 => return None,
        Some((network, verifier)) if status.epoch > known_epoch => {
            connector.get_handover(None, network, verifier).await.ok()?
        }
        _ => None,
    };
    Some((
        status,
        handover.map(|handover| handover.configuration.clone()),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node has its index and its readiness.
    fn create_survey(nodes: &[(u32, bool)], unavailable_count: usize) -> NodeSurvey {
        let create_node = |&(validator_index, is_ready): &(u32, bool)| {
            let status = GetStatusResponse {
                validator_index,
                is_ready,
                ..Default::default()
            };
            (String::new(), status)
        };
        NodeSurvey {
            configuration: None,
            current: nodes.iter().map(create_node).collect(),
            departed_urls: Vec::new(),
            unavailable_count,
            listed_member_count: 0,
        }
    }

    #[test]
    fn only_a_majority_of_unready_validators_shows_that_none_is_ready() {
        let nodes = [(0, false), (1, false), (OBSERVER_INDEX, true), (2, true)];
        assert!(create_survey(&nodes[..3], 1).lacks_ready_validator());
        assert!(!create_survey(&nodes[..3], 2).lacks_ready_validator());
        assert!(!create_survey(&nodes, 0).lacks_ready_validator());
        assert!(!create_survey(&[(OBSERVER_INDEX, false)], 0).lacks_ready_validator());
    }
}
