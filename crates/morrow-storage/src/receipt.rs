//! Builds a receipt from one group of transfers and the stored subtree roots.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{MerkleTree, Receipt, TransferList, hash_leaves};

use crate::error::Result;
use crate::layout::{GROUP_TRANSFERS, PAGE_TRANSFERS, PageSummary};
use crate::store::{LoadedHead, Store, to_damage_error};

/// The bytes of a cached group besides its transfers.
const GROUP_OVERHEAD_BYTES: usize = 1600;

/// A verified group. A bank's transfers are adjacent in the log, so its lookups share groups.
pub(crate) struct LoadedGroup {
    transfers: TransferList,
    tree: MerkleTree,
    /// The siblings from the group's root up to its page's root.
    page_path: Vec<Digest>,
}

/// Joins the paths through the group, the page and the block. Returns `None` for a bad `position`.
pub(crate) fn read_receipt(
    store: &Store,
    loaded: &LoadedHead,
    position: u32,
) -> Result<Option<Receipt>> {
    let page_index = position as usize / PAGE_TRANSFERS;
    let group_index = position as usize % PAGE_TRANSFERS / GROUP_TRANSFERS;
    let transfer_index = position as usize % GROUP_TRANSFERS;
    let Some(page) = loaded.head.pages.get(page_index) else {
        return Ok(None);
    };
    let group = store
        .groups
        .get_or_load((page.tree_page, group_index), || {
            let group = read_group(store, page, group_index)?;
            let weight = group.transfers.as_bytes().len() + GROUP_OVERHEAD_BYTES;
            Ok((Arc::new(group), weight))
        })?;
    let mut path = group.tree.get_path(transfer_index);
    path.extend(&group.page_path);
    path.extend(loaded.tree.get_path(page_index));
    Ok(group.transfers.get(transfer_index).map(|transfer| Receipt {
        certified: loaded.head.certified,
        position,
        path,
        transfer: transfer.to_transfer(),
    }))
}

fn read_group(store: &Store, summary: &PageSummary, group_index: usize) -> Result<LoadedGroup> {
    let page = store.read_tree_page(summary)?;
    let transfers =
        store.read_transfers(summary.tree_page, &page.list_group_extents(group_index))?;
    let tree = MerkleTree::new(hash_leaves(transfers.iter()));
    let is_group_valid = page.group_roots.get(group_index) == Some(&tree.get_root());
    let page_tree = MerkleTree::new(page.group_roots);
    if !is_group_valid || page_tree.get_root() != summary.root {
        return Err(to_damage_error(summary.tree_page));
    }
    Ok(LoadedGroup {
        transfers,
        tree,
        page_path: page_tree.get_path(group_index),
    })
}
