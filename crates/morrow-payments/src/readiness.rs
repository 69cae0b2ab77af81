//! Why a payer would not send a new payment at once.

/// No message names a file or an account, so a service can show it to anybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum UnreadyCause {
    WriteLocked,
    Blocked,
    TransactionFailed,
    TransactionStalled,
    NoRecentBlock,
    KeyRetired,
    BeforeCutover,
    SignerFailed,
}

impl UnreadyCause {
    /// Returns the cause as a clause.
    pub fn get_message(self) -> &'static str {
        match self {
            Self::WriteLocked => "another process holds the write lock of the state file",
            Self::Blocked => "the state file pays nothing until its operator acts; see the log",
            Self::TransactionFailed => {
                "a transaction of the state file has just failed, as on a full disk"
            }
            Self::TransactionStalled => {
                "a transaction of the state file is taking long, as on a slow disk"
            }
            Self::SignerFailed => "the key's token cannot sign; see the log",
            Self::KeyRetired => "the key has been replaced by its successor",
            Self::BeforeCutover => {
                "the state file of a predecessor key has not reached its cutover"
            }
            Self::NoRecentBlock => {
                "the state file has no recent block: it is catching up, or no listed validator sends blocks"
            }
        }
    }
}
