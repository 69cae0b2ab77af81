//! Changes of members, keys and parameters. `docs/operate/reconfiguration.md` is the manual.

mod addresses;
mod admin_key;
mod agent;
mod approve;
mod card;
mod card_secret;
mod change_file;
mod confirmation;
mod description;
mod epoch_source;
mod finish;
mod history;
mod joiner;
mod key_store;
mod network;
mod propose;
mod published;
mod ready;
mod remote;
mod signatures;
mod status;
mod step;
mod submit;

pub use self::admin_key::{AdminSigner, SigningOutcome};
pub use self::agent::{receive_share, run_changes};
pub use self::approve::{Approver, approve_change};
pub use self::card::{CardDraft, CardRequest};
pub use self::change_file::{load_change, load_offline_change, load_pending_change};
pub use self::confirmation::compute_confirmation_code;
pub use self::description::describe_change;
pub use self::epoch_source::{EpochSource, load_configuration};
pub use self::finish::finish_ceremony;
pub use self::joiner::create_joiner_directory;
pub use self::key_store::KeyStore;
pub use self::network::RunningNetwork;
pub use self::propose::{ChangeRequest, Settings, propose_change};
pub use self::published::{PendingChange, publish_change};
pub use self::ready::Readiness;
pub(crate) use self::remote::DocumentAccess;
pub use self::remote::RemoteDocuments;
pub(crate) use self::signatures::SignatureSet;
pub use self::signatures::read_signature_file;
pub use self::status::{ChangeStatus, read_change_status};
pub use self::step::{StepRequest, step_ceremony};
pub use self::submit::{
    SkippedMembers, create_timeout_error, list_unprepared_members, poll_activation, submit_change,
    wait_for_epoch,
};
