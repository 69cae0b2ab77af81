//! The named behaviors, and the interface that each one implements.

mod equivocate;
mod forge_certificate;
mod invalid_shares;
mod offset_seed;
mod offset_shares;
mod silent;

use std::time::Duration;

use morrow_core::Event;
use morrow_types::{DurableBlock, Message, ValidatorIndex, ValidatorSet};
use strum::{Display, EnumString, IntoStaticStr, VariantArray, VariantNames};

use crate::member::Member;

/// What the members of a coalition do.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Display,
    EnumString,
    IntoStaticStr,
    VariantArray,
    VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Behavior {
    Silent,
    InvalidShares,
    OffsetShares,
    OffsetSeed,
    ForgeCertificate,
    Equivocate,
}

impl Behavior {
    /// Every behavior.
    pub const ALL: &[Self] = <Self as VariantArray>::VARIANTS;
    /// The name of every behavior.
    pub const NAMES: &[&str] = <Self as VariantNames>::VARIANTS;

    /// Returns the value of `--behavior`.
    pub fn get_name(self) -> &'static str {
        self.into()
    }

    /// Returns one line that says what the members do.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Silent => "f validators keep their connections open and send nothing",
            Self::InvalidShares => "f validators put random shares in every vote",
            Self::OffsetShares => "f validators send invalid shares whose errors cancel in a sum",
            Self::OffsetSeed => "f validators shift each certificate's seed until it elects them",
            Self::ForgeCertificate => "f validators send certificates that no quorum signed",
            Self::Equivocate => "f validators propose two blocks and cast conflicting votes",
        }
    }

    pub(crate) fn create_strategy(self) -> Box<dyn Strategy> {
        match self {
            Self::Silent => Box::new(silent::Silent),
            Self::InvalidShares => Box::new(invalid_shares::InvalidShares),
            Self::OffsetShares => Box::new(offset_shares::OffsetShares),
            Self::OffsetSeed => Box::<offset_seed::OffsetSeed>::default(),
            Self::ForgeCertificate => Box::new(forge_certificate::ForgeCertificate),
            Self::Equivocate => Box::<equivocate::Equivocate>::default(),
        }
    }
}

/// The hooks of one member's behavior. The defaults act as an honest validator.
pub(crate) trait Strategy: Send {
    /// Sees a peer's message, and returns whether the wrapped validator gets it.
    fn intercept_receive(&mut self, _: &mut Member, _from: ValidatorIndex, _: &Message) -> bool {
        true
    }

    /// Takes a message that the wrapped validator is sending.
    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        member.send(to, message);
    }

    fn observe_event(&mut self, _: &mut Member, _: &Event) {}

    fn observe_block(&mut self, _: &mut Member, _: &DurableBlock) {}

    /// Returns when [`Self::handle_deadline`] is next called.
    fn get_deadline(&self) -> Duration {
        Duration::MAX
    }

    fn handle_deadline(&mut self, _: &mut Member) {}
}
