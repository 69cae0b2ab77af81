//! Compares a node list with the current members. A list runs out as members are replaced.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use morrow_api::OBSERVER_INDEX;
use morrow_api::proto::GetStatusResponse;
use morrow_crypto::CertificateVerifier;
use morrow_types::{Configuration, Network};
use tokio::time::{Instant, sleep, timeout};

use super::Connector;

const NODE_TIMEOUT: Duration = Duration::from_secs(3);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A survey opens a connection to every node, so it is repeated rarely while the epoch stays.
const SURVEY_INTERVAL: Duration = Duration::from_secs(300);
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
    /// The number of nodes that gave no status of this network.
    pub unavailable_count: usize,
}

/// Returns whether `status` is that of an observer, or of a member of the epoch that it reports.
pub fn claims_membership(status: &GetStatusResponse) -> bool {
    // Version 0.1.0 reports no members.
    status.validator_index == OBSERVER_INDEX
        || status.members.is_empty()
        || status.members.contains(&status.validator_index)
}

impl NodeSurvey {
    /// Asks all of `connectors` at once. With `genesis`, a validator that has missed its removal is
    /// recognized too, by the handover that another node proves.
    pub async fn query_nodes(
        connectors: &[Connector],
        genesis: Option<(&Network, &dyn CertificateVerifier)>,
    ) -> Self {
        let queries = connectors.iter().map(|connector| async move {
            let answer = timeout(NODE_TIMEOUT, query_node(connector, genesis)).await;
            Some((connector.get_url().to_owned(), answer.ok()??))
        });
        let answers: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
        let configuration = (answers.iter())
            .filter_map(|(_, (_, configuration))| configuration.clone())
            .max_by_key(|configuration| configuration.change.epoch);
        let mut survey = Self {
            configuration,
            current: Vec::new(),
            departed_urls: Vec::new(),
            unavailable_count: connectors.len() - answers.len(),
        };
        for (url, (status, _)) in answers {
            match survey.is_current(&status) {
                true => survey.current.push((url, status)),
                false => survey.departed_urls.push(url),
            }
        }
        survey
    }

    /// Surveys `connectors` now, whenever `get_epoch` rises, and every five minutes. Logs a warning
    /// for a list that needs an update, and passes each survey to `handle_survey`.
    pub async fn monitor_nodes(
        connectors: &[Connector],
        genesis: (&Network, &dyn CertificateVerifier),
        get_epoch: impl Fn() -> u64,
        mut handle_survey: impl FnMut(Self),
    ) -> Infallible {
        loop {
            let epoch = get_epoch();
            let survey = Self::query_nodes(connectors, Some(genesis)).await;
            if let Some(problem) = survey.describe_problem() {
                tracing::warn!("{problem}; update the node list and send SIGHUP");
            }
            let is_complete = !survey.current.is_empty() && survey.get_epoch() >= epoch;
            let interval = if is_complete {
                SURVEY_INTERVAL
            } else {
                RETRY_INTERVAL
            };
            handle_survey(survey);
            let deadline = Instant::now() + interval;
            while get_epoch() <= epoch && Instant::now() < deadline {
                sleep(EPOCH_POLL_INTERVAL).await;
            }
        }
    }

    /// Describes a list that names a departed validator, or of which most nodes do not answer. A
    /// departed validator is usually shut down, and then looks like a failed one.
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
    genesis: Option<(&Network, &dyn CertificateVerifier)>,
) -> Option<(GetStatusResponse, Option<Arc<Configuration>>)> {
    let status = connector.get_status().await.ok()?;
    let handover = match genesis {
        Some((network, _)) if status.network_id[..] != network.id.0 => return None,
        Some((network, verifier)) if status.epoch > 0 => {
            connector.get_handover(None, network, verifier).await.ok()?
        }
        _ => None,
    };
    Some((
        status,
        handover.map(|handover| handover.configuration.clone()),
    ))
}
