//! Finds a block by its time or by a sequence number, in a binary search over verified headers.

use morrow_types::{Height, LogHeader, Receipt};

use super::{Client, ClientError, FollowConfig};

impl Client {
    /// Returns the header of the first block whose timestamp is at least `timestamp_ms`.
    pub async fn find_header_by_time(&self, timestamp_ms: u64) -> Result<LogHeader, ClientError> {
        self.search_headers(
            |header| header.timestamp_ms >= timestamp_ms,
            |header| header.timestamp_ms == timestamp_ms,
        )
        .await
    }

    /// Returns the receipt of the transfer that has `sequence`, which is at least 1.
    pub async fn find_receipt_by_sequence(&self, sequence: u64) -> Result<Receipt, ClientError> {
        let header = self
            .search_headers(
                |it| it.get_next_sequence() > sequence,
                |it| it.first_sequence <= sequence,
            )
            .await?;
        let block = self
            .follow(FollowConfig::new(header.height))
            .next_block()
            .await?;
        let receipts = block.map(|block| block.select_receipts(|number, _| number == sequence));
        (receipts.unwrap_or_default().pop()).ok_or(ClientError::HeaderUnavailable(header.height))
    }

    /// Returns the first header for which `is_reached` holds. Either `is_first` or the previous header
    /// must prove that, so a search that ends beside pruned blocks fails.
    async fn search_headers(
        &self,
        is_reached: impl Fn(&LogHeader) -> bool,
        is_first: impl Fn(&LogHeader) -> bool,
    ) -> Result<LogHeader, ClientError> {
        let mut upper = self.fetch_latest_header().await?;
        if !is_reached(&upper) {
            return Err(ClientError::BeyondLog(upper.height));
        }
        let (mut lower_height, mut is_lower_proven) = (Height(0), true);
        while !is_first(&upper) && lower_height.plus(1) < upper.height {
            let height = Height(lower_height.0.midpoint(upper.height.0));
            match self.fetch_header(height).await {
                Some(header) if is_reached(&header) => upper = header,
                header => (lower_height, is_lower_proven) = (height, header.is_some()),
            }
        }
        if !is_first(&upper) && !is_lower_proven {
            return Err(ClientError::HeaderUnavailable(lower_height));
        }
        self.check_header(&upper).await.map(|()| upper)
    }
}
