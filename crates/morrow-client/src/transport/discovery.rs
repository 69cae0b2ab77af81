//! Keeps a node list current from the members' signed records.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::Duration;

use morrow_api::proto::{self, membership_client::MembershipClient};
use morrow_api::{Node, NodeList};
use morrow_crypto::PublicKey;
use morrow_types::{
    ApiEndpoint, Configuration, Document, LogVerifier, MemberId, MemberRecord, Network, Revision,
};
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{sleep, timeout};
use tonic::transport::Identity;

use super::endpoint::{RecordSource, load_identity, matches_record};
use super::endpoint_cache::EndpointCache;
use super::epoch_tracker::EpochTracker;
use super::headers::HeaderSource;
use super::hedge::run_hedged;
use super::{CALL_TIMEOUT, ClientError, Connector, await_response};

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// The members and their addresses, as far as a node has proven them.
///
/// A connector follows its member's record by itself, so a member that moves all the time disturbs
/// no other connection. Only a departure, or a member's first address, needs new connectors.
pub struct NodeDiscovery {
    epochs: EpochTracker,
    state: Mutex<State>,
    has_started: OnceCell<()>,
    member_changes: Arc<Notify>,
    /// The result of `count_changes` at the latest notification. It is held while the cache is saved.
    reported_counts: tokio::sync::Mutex<(usize, usize)>,
    cache: OnceLock<Arc<EndpointCache>>,
}

#[derive(Default)]
struct State {
    /// By admin key.
    revisions: BTreeMap<PublicKey, Revision>,
    /// The URL is empty if the member has removed the API from its record.
    endpoints: BTreeMap<MemberId, watch::Sender<ApiEndpoint>>,
    /// The members that have had a URL since the node list was loaded. One that removes its URL keeps
    /// its connector, which then fails at once, or it could make every client be rebuilt at each poll.
    published_members: BTreeSet<MemberId>,
    /// How often a member has joined `published_members`.
    publication_count: usize,
    /// The members whose endpoint only the cache has named so far.
    cached_members: BTreeSet<MemberId>,
    /// The epoch in which each source's records were read, and their digest.
    digests: BTreeMap<Option<MemberId>, (u64, Vec<u8>)>,
    sources: Vec<Connector>,
    list: LoadedNodeList,
}

/// The entries of a node list, and the certificate for the addresses in records.
#[derive(Clone, Default)]
pub struct LoadedNodeList {
    listed: Vec<Connector>,
    identity: Option<Identity>,
}

impl NodeDiscovery {
    /// `verifier` must hold the group key of `network`.
    pub fn new(network: Network, verifier: Arc<LogVerifier>) -> Arc<Self> {
        let headers = HeaderSource {
            network,
            verifier,
            connectors: Vec::new(),
        };
        Arc::new(Self {
            epochs: EpochTracker::new(headers, Vec::new()),
            state: Mutex::default(),
            has_started: OnceCell::new(),
            member_changes: Arc::default(),
            reported_counts: Default::default(),
            cache: OnceLock::new(),
        })
    }

    /// Keeps the members' addresses and authorities in the file at `path`, so that a later process
    /// finds them even if no listed node answers. Call it once, before [`Self::create_connectors`].
    pub fn open_cache(&self, path: PathBuf) {
        let cache = EndpointCache::open(path, self.epochs.headers.network.id);
        let mut state = self.lock_state();
        for (member, api) in cache.get_endpoints() {
            state.set_endpoint(member, api);
            state.cached_members.insert(member);
        }
        self.cache.get_or_init(|| cache.into());
    }

    /// Returns the first node of `list` as it is, and every other current member that is listed or
    /// has a record. The first call reads the records from any node that answers, and starts to poll.
    /// A list without `member_records` is returned as it is, and no node is called.
    pub async fn create_connectors(
        self: &Arc<Self>,
        list: &NodeList,
    ) -> Result<Vec<Connector>, ClientError> {
        list.validate()?;
        let listed = list.nodes.iter().map(Connector::from_node);
        let listed = listed.collect::<Result<Vec<_>, _>>()?;
        let Some(access) = &list.member_records else {
            return Ok(listed);
        };
        let identity = (access.tls.as_ref())
            .map(|tls| load_identity(&tls.certificate, &tls.private_key))
            .transpose()?;
        let start_polling = || {
            let cached = self.lock_state().list_published_connectors(&identity);
            self.start_polling([listed.clone(), cached].concat())
        };
        self.has_started.get_or_init(start_polling).await;

        let mut state = self.lock_state();
        if self.cache.get().is_none() {
            state.warn_of_outdated_entries(&list.nodes[1..]);
        }
        state.list = LoadedNodeList { listed, identity };
        state.published_members = state.list_endpoints().into_keys().collect();
        drop(state);
        Ok(self.update_connectors())
    }

    /// Like [`Self::create_connectors`] with the list and the credentials of its last call, so it reads
    /// no file. Panics unless that list had `member_records`.
    pub fn update_connectors(&self) -> Vec<Connector> {
        let mut state = self.lock_state();
        let LoadedNodeList { listed, identity } = state.list.clone();
        let mut members =
            BTreeMap::from_iter(listed.iter().map(|it| (it.listed_member, it.clone())));
        for connector in state.list_published_connectors(&identity) {
            // A generation can have lost the record, and the operator have listed a later address.
            let is_obsolete = !state.digests.is_empty()
                && (connector.listed_member).is_some_and(|it| state.cached_members.contains(&it));
            if !(is_obsolete && members.contains_key(&connector.listed_member)) {
                members.insert(connector.listed_member, connector);
            }
        }
        members.remove(&listed[0].listed_member);
        members.retain(|member, _| !self.has_departed(*member));
        state.sources =
            Vec::from_iter([listed[0].clone()].into_iter().chain(members.into_values()));
        state.sources.clone()
    }

    /// Returns the list of the last call of [`Self::create_connectors`].
    pub fn get_list(&self) -> LoadedNodeList {
        self.lock_state().list.clone()
    }

    /// Undoes the calls of [`Self::create_connectors`] since [`Self::get_list`] returned `list`.
    pub fn restore_list(&self, list: LoadedNodeList) {
        let is_empty = list.listed.is_empty();
        let mut state = self.lock_state();
        (state.list, state.sources) = (list, Vec::new());
        drop(state);
        if !is_empty {
            self.update_connectors();
        }
    }

    /// Notifies one waiter whenever [`Self::create_connectors`] may return other members.
    pub fn get_member_changes(&self) -> Arc<Notify> {
        self.member_changes.clone()
    }

    /// Returns whether any node has listed its member records.
    pub fn has_records(&self) -> bool {
        !self.lock_state().digests.is_empty()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn has_departed(&self, member: Option<MemberId>) -> bool {
        (self.epochs.get_latest().zip(member))
            .is_some_and(|(latest, member)| latest.change.has_departed(member))
    }

    /// Returns the numbers of departed members and of first addresses.
    fn count_changes(&self) -> (usize, usize) {
        let departed_count = self.epochs.get_latest().map_or(0, |latest| {
            latest.change.next_member_id.as_usize() - latest.change.members.len()
        });
        (departed_count, self.lock_state().publication_count)
    }

    async fn start_polling(self: &Arc<Self>, sources: Vec<Connector>) {
        let calls = (sources.into_iter()).map(|source| self.clone().query_source(source));
        let mut reason = String::new();
        let result = run_hedged(calls.collect(), |_, error| reason = error.to_string()).await;
        if result.is_none() {
            tracing::warn!(reason, "no listed node gives the member records");
        }
        *self.reported_counts.lock().await = self.count_changes();
        tokio::spawn(Self::poll_sources(Arc::downgrade(self)));
    }

    async fn update_cache(&self) {
        if let Some(cache) = self.cache.get().cloned() {
            let endpoints = self.lock_state().list_endpoints();
            // It fails only while the runtime shuts down.
            let _ = tokio::task::spawn_blocking(move || cache.save_endpoints(endpoints)).await;
        }
    }

    /// Asks the first node and one other in turn, because any one can withhold a record.
    async fn poll_sources(discovery: Weak<Self>) {
        for turn in usize::from(rand::random::<u16>()).. {
            sleep(POLL_INTERVAL).await;
            let Some(discovery) = discovery.upgrade() else {
                return;
            };
            let sources = {
                let state = discovery.lock_state();
                let indexes = BTreeSet::from([0, turn % state.sources.len().max(1)]);
                let sources = indexes.iter().filter_map(|it| state.sources.get(*it));
                Vec::from_iter(sources.cloned())
            };
            // A silent node must delay neither the other's answer nor the next turn.
            for source in sources {
                tokio::spawn(discovery.clone().poll_source(source));
            }
        }
    }

    async fn poll_source(self: Arc<Self>, source: Connector) {
        if let Err(error) = self.clone().query_source(source).await {
            tracing::debug!(%error, "a node gives no member records");
        }
        let mut reported_counts = self.reported_counts.lock().await;
        let counts = self.count_changes();
        if std::mem::replace(&mut *reported_counts, counts) != counts {
            tracing::info!("the members of the node list have changed");
            self.member_changes.notify_one();
        }
        self.update_cache().await;
    }

    async fn query_source(self: Arc<Self>, source: Connector) -> Result<(), ClientError> {
        (timeout(CALL_TIMEOUT, self.fetch_records(&source)).await)
            .map_err(|error| source.create_error(error))?
    }

    async fn fetch_records(&self, source: &Connector) -> Result<(), ClientError> {
        let configuration = self.fetch_configuration(source).await?;
        let change = &configuration.change;
        let known_digest = (self.lock_state().digests.get(&source.listed_member))
            .filter(|(epoch, _)| *epoch == change.epoch)
            .map_or(Vec::new(), |(_, digest)| digest.clone());
        let mut client = MembershipClient::new(source.create_channel());
        let (mut next_member, mut first_digest) = (Some(0), None);
        while let Some(first_member) = next_member {
            let call = client.list_member_records(proto::ListMemberRecordsRequest {
                first_member,
                known_digest: known_digest.clone().into(),
            });
            let page = (await_response(call).await).map_err(|it| source.create_error(it))?;
            for bytes in &page.records {
                // A source in another epoch has records that this configuration refuses.
                if let Ok(document) = borsh::from_slice::<Document>(bytes)
                    && let Ok((member, record)) = MemberRecord::from_document(&document, change)
                    && !self.epochs.has_reached(change.epoch + 1)
                {
                    self.lock_state().add_record(member, &document, record);
                }
            }
            first_digest.get_or_insert(page.digest.to_vec());
            next_member = (page.next_member)
                .filter(|next| (first_member + 1..change.next_member_id.0.into()).contains(next));
        }
        let digest = (change.epoch, first_digest.unwrap_or_default());
        (self.lock_state().digests).insert(source.listed_member, digest);
        Ok(())
    }

    /// Returns the latest verified configuration, after `source` has proven the epoch that it reports.
    async fn fetch_configuration(
        &self,
        source: &Connector,
    ) -> Result<Arc<Configuration>, ClientError> {
        let epoch = source.get_status().await?.epoch;
        self.epochs.fetch_configuration(source, epoch).await?;
        (self.epochs.get_latest())
            .ok_or_else(|| source.create_error(format!("epoch {epoch} has ended")))
    }
}

impl State {
    fn add_record(&mut self, member: MemberId, document: &Document, record: MemberRecord) {
        let (author, revision) = (document.key.author, document.compute_revision());
        if self.revisions.get(&author) >= Some(&revision) {
            return;
        }
        self.revisions.insert(author, revision);
        self.cached_members.remove(&member);
        self.set_endpoint(member, record.api.unwrap_or_default());
    }

    fn set_endpoint(&mut self, member: MemberId, api: ApiEndpoint) {
        if !api.url.is_empty() && self.published_members.insert(member) {
            self.publication_count += 1;
        }
        (self.endpoints.entry(member).or_default()).send_replace(api);
    }

    fn list_endpoints(&self) -> BTreeMap<MemberId, ApiEndpoint> {
        (self.endpoints.iter())
            .map(|(member, endpoint)| (*member, endpoint.borrow().clone()))
            .filter(|(_, api)| !api.url.is_empty())
            .collect()
    }

    fn list_published_connectors(&self, identity: &Option<Identity>) -> Vec<Connector> {
        let create_connector = |member: MemberId| {
            let source = RecordSource::new(self.endpoints[&member].subscribe(), identity.clone());
            Connector::from_record(member, source)
        };
        (self.published_members.iter().copied())
            .map(create_connector)
            .collect()
    }

    /// A record replaces its member's entry, so nothing else shows that the entry no longer works.
    fn warn_of_outdated_entries(&self, nodes: &[Node]) {
        let endpoints = self.list_endpoints();
        let is_outdated = |node: &&Node| {
            (endpoints.get(&MemberId(node.index.0))).is_some_and(|api| !matches_record(node, api))
        };
        let members = Vec::from_iter(nodes.iter().filter(is_outdated).map(|it| it.index.0));
        if !members.is_empty() {
            tracing::warn!(
                ?members,
                "the listed URLs or authorities of these members differ from their records, so they may be unreachable at a start while the first node is down; `morrow member export` writes current ones"
            );
        }
    }
}
