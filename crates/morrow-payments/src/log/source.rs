//! The requests by which a record is compared with the log. A test answers them from a model.

use std::ops::Range;

use anyhow::Result;
use morrow_client::{Client, ClientError, SenderHistory};
use morrow_crypto::PublicKey;
use morrow_types::{Height, LogHeader};

use super::pruning::is_pruned_anywhere;

/// Each method has the contract of the [`Client`] method or the function of the same name.
pub trait LogSource {
    async fn fetch_latest_header(&self) -> Result<LogHeader>;
    async fn fetch_header(&self, height: Height) -> Option<LogHeader>;
    async fn is_pruned_anywhere(&self, height: Height) -> bool;
    async fn check_sender_history(
        &self,
        sender: PublicKey,
        transfer_height: Option<Height>,
        idle_heights: Range<Height>,
    ) -> Result<SenderHistory>;
    async fn check_block_timestamp(
        &self,
        height: Height,
        timestamp_ms: u64,
    ) -> Result<SenderHistory>;
}

impl LogSource for Client {
    async fn fetch_latest_header(&self) -> Result<LogHeader> {
        let header = Client::fetch_latest_header(self).await?;
        self.check_generation().await.map_err(ClientError::from)?;
        self.check_header(&header).await?;
        Ok(header)
    }

    async fn fetch_header(&self, height: Height) -> Option<LogHeader> {
        Client::fetch_header(self, height).await
    }

    async fn is_pruned_anywhere(&self, height: Height) -> bool {
        is_pruned_anywhere(self, height).await
    }

    async fn check_sender_history(
        &self,
        sender: PublicKey,
        transfer_height: Option<Height>,
        idle_heights: Range<Height>,
    ) -> Result<SenderHistory> {
        Ok(Client::check_sender_history(self, sender, transfer_height, idle_heights).await?)
    }

    async fn check_block_timestamp(
        &self,
        height: Height,
        timestamp_ms: u64,
    ) -> Result<SenderHistory> {
        Ok(Client::check_block_timestamp(self, height, timestamp_ms).await?)
    }
}
