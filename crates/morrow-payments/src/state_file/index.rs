//! The map from a key to a row of `payments`: a B+ tree in which each node has its children's
//! checksums.
//!
//! SQLite's own index answers "absent" after a flipped bit, or in a copy that mixes pages of two
//! versions, and that answer pays twice. Here each search verifies its path from the root, so an
//! absence holds for the same version as the cursor, and no start has to read the whole file.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;

use super::damage::create_damage_error;

pub type Key = [u8; 10];

/// Every node is stored at this size, which fills one page, so that SQLite overwrites it in place.
const MAX_NODE_ITEMS: usize = 200;
const ITEM_BYTES: usize = 20;
/// About 32 MB.
const MAX_CACHED_NODES: usize = 8192;

/// `key (10) | target (6) | checksum (4)`. In a leaf the target is a row id. In an inner node it is
/// the child whose keys start at `key`, with that child's checksum.
#[derive(Clone, Copy)]
struct Item([u8; ITEM_BYTES]);

impl Item {
    fn new(key: &Key, target: u64) -> Self {
        let mut bytes = [0; ITEM_BYTES];
        bytes[..10].copy_from_slice(key);
        bytes[10..16].copy_from_slice(&target.to_be_bytes()[2..]);
        Self(bytes)
    }

    fn get_key(&self) -> &Key {
        &self.0.as_chunks().0[0]
    }

    /// Has the order of the keys, and compares without a call.
    fn get_key_number(&self) -> u128 {
        u128::from_be_bytes(self.0.as_chunks().0[0]) >> 48
    }

    fn get_target(&self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[1]) % (1 << 48)
    }

    fn to_link(self) -> Link {
        Link {
            node_id: self.get_target(),
            checksum: u32::from_le_bytes(self.0.as_chunks().0[4]),
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Link {
    node_id: u64,
    checksum: u32,
}

/// Identifies one version of the whole tree.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct IndexRoot {
    link: Link,
    node_count: u64,
}

struct Node {
    is_leaf: bool,
    /// Ascending by key.
    items: Vec<Item>,
    /// A changed node's ancestors count as changed too.
    is_changed: bool,
}

/// The tree, with a cache of verified nodes that lasts while no other process changes it.
#[derive(Default)]
pub struct Index {
    root: IndexRoot,
    nodes: HashMap<u64, Node>,
    keeps_all_nodes: bool,
}

impl Index {
    /// For a migration, whose random keys would evict each leaf many times. It takes about 30 bytes a key.
    pub fn without_cache_limit() -> Self {
        Self {
            keeps_all_nodes: true,
            ..Self::default()
        }
    }

    /// Starts a transaction whose summary has `root`. The default root stands for an empty tree.
    pub fn set_root(&mut self, root: IndexRoot) {
        if self.root != root {
            (self.root, self.nodes) = (root, HashMap::new());
        }
        if root.node_count == 0 {
            self.root.link.node_id = self.add_node(true, Vec::new());
        }
    }

    /// Returns the first key at or after `key`, and its row id.
    pub fn find_next(&mut self, connection: &Connection, key: &Key) -> Result<Option<(Key, u64)>> {
        self.limit_cache(connection)?;
        let item = self.search_subtree(connection, self.root.link, key)?;
        Ok(item.map(|item| (*item.get_key(), item.get_target())))
    }

    /// Maps `key` to `row_id`, or removes it for `None`. Nodes never merge, because only expired
    /// attempts are removed for good.
    pub fn set_row(
        &mut self,
        connection: &Connection,
        key: &Key,
        row_id: Option<u64>,
    ) -> Result<()> {
        self.limit_cache(connection)?;
        if let Some(sibling) = self.update_subtree(connection, self.root.link, key, row_id)? {
            let first = Item::new(&Key::default(), self.root.link.node_id);
            self.root.link.node_id = self.add_node(false, vec![first, sibling]);
        }
        Ok(())
    }

    /// Writes the changed nodes, and returns the new root.
    pub fn write_changes(&mut self, connection: &Connection) -> Result<IndexRoot> {
        self.root.link.checksum = self.write_subtree(connection, self.root.link)?;
        Ok(self.root)
    }

    fn search_subtree(
        &mut self,
        connection: &Connection,
        link: Link,
        key: &Key,
    ) -> Result<Option<Item>> {
        let node = self.load_node(connection, link)?;
        let mut index = node.find_index(key);
        if node.is_leaf {
            return Ok(node.items.get(index).copied());
        }
        while let Some(child) = self.nodes[&link.node_id].items.get(index) {
            if let Some(item) = self.search_subtree(connection, child.to_link(), key)? {
                return Ok(Some(item));
            }
            index += 1;
        }
        Ok(None)
    }

    /// Returns the item of a new right sibling if the node splits.
    fn update_subtree(
        &mut self,
        connection: &Connection,
        link: Link,
        key: &Key,
        row_id: Option<u64>,
    ) -> Result<Option<Item>> {
        let node = self.load_node(connection, link)?;
        node.is_changed = true;
        let index = node.find_index(key);
        let (replaced, item) = if node.is_leaf {
            let is_present = node.items.get(index).is_some_and(|it| it.get_key() == key);
            (
                index..index + usize::from(is_present),
                row_id.map(|row_id| Item::new(key, row_id)),
            )
        } else {
            let child = node.items[index].to_link();
            (
                index + 1..index + 1,
                self.update_subtree(connection, child, key, row_id)?,
            )
        };
        let node = self.load_node(connection, link)?;
        node.items.reserve_exact(1);
        node.items.splice(replaced, item);
        if node.items.len() <= MAX_NODE_ITEMS {
            return Ok(None);
        }
        let (is_leaf, items) = (node.is_leaf, node.items.split_off(MAX_NODE_ITEMS / 2));
        let first_key = *items[0].get_key();
        Ok(Some(Item::new(&first_key, self.add_node(is_leaf, items))))
    }

    /// Returns the node's checksum.
    fn write_subtree(&mut self, connection: &Connection, link: Link) -> Result<u32> {
        let mut node = match self.nodes.entry(link.node_id) {
            Entry::Occupied(entry) if entry.get().is_changed => entry.remove(),
            _ => return Ok(link.checksum),
        };
        if !node.is_leaf {
            for item in &mut node.items {
                let checksum = self.write_subtree(connection, item.to_link())?;
                item.0[16..].copy_from_slice(&checksum.to_le_bytes());
            }
        }
        let bytes = node.encode();
        let values = (link.node_id, &bytes);
        let update = "UPDATE OR FAIL index_nodes SET node = ?2 WHERE id = ?1";
        if connection.prepare_cached(update)?.execute(values)? == 0 {
            let insert = "INSERT OR FAIL INTO index_nodes VALUES (?, ?)";
            connection.prepare_cached(insert)?.execute(values)?;
        }
        node.is_changed = false;
        self.nodes.insert(link.node_id, node);
        Ok(crc32fast::hash(&bytes))
    }

    fn load_node(&mut self, connection: &Connection, link: Link) -> Result<&mut Node> {
        let entry = match self.nodes.entry(link.node_id) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let mut query = connection.prepare_cached("SELECT node FROM index_nodes WHERE id = ?")?;
        let node = query.query_row([link.node_id], |row| {
            let bytes = row.get_ref(0)?.as_blob().unwrap_or_default();
            Ok(Node::decode(bytes).filter(|_| crc32fast::hash(bytes) == link.checksum))
        })?;
        let describe = || format!("index node {} has a wrong checksum", link.node_id);
        Ok(entry.insert(node.ok_or_else(|| create_damage_error(describe()))?))
    }

    fn add_node(&mut self, is_leaf: bool, items: Vec<Item>) -> u64 {
        self.root.node_count += 1;
        self.nodes.insert(
            self.root.node_count,
            Node {
                is_leaf,
                items,
                is_changed: true,
            },
        );
        self.root.node_count
    }

    fn limit_cache(&mut self, connection: &Connection) -> Result<()> {
        if self.nodes.len() > MAX_CACHED_NODES && !self.keeps_all_nodes {
            self.write_changes(connection)?;
            self.nodes.clear();
        }
        Ok(())
    }
}

impl Node {
    /// Returns where `key` is or belongs in a leaf, or the child whose range has it.
    fn find_index(&self, key: &Key) -> usize {
        let key = Item::new(key, 0).get_key_number();
        if self.is_leaf {
            self.items.partition_point(|it| it.get_key_number() < key)
        } else {
            self.items[1..].partition_point(|it| it.get_key_number() <= key)
        }
    }

    /// `is leaf (1) | item count (1) | items | zeros`.
    fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![0; 2 + MAX_NODE_ITEMS * ITEM_BYTES];
        (bytes[0], bytes[1]) = (self.is_leaf.into(), self.items.len() as u8);
        for (target, item) in bytes[2..].as_chunks_mut().0.iter_mut().zip(&self.items) {
            *target = item.0;
        }
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[is_leaf, item_count], items) = bytes.split_first_chunk()?;
        let items = items.as_chunks().0.get(..item_count.into())?;
        Some(Self {
            is_leaf: is_leaf == 1,
            items: items.iter().copied().map(Item).collect(),
            is_changed: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn tree_of_three_levels_agrees_with_a_map_across_reloads() {
        let connection = Connection::open_in_memory().unwrap();
        connection
            .execute_batch(include_str!("schema.sql"))
            .unwrap();
        let (mut random, mut expected) = (StdRng::seed_from_u64(1), BTreeMap::new());
        let mut root = IndexRoot::default();
        for _ in 0..30 {
            let mut index = Index::default();
            index.set_root(root);
            for _ in 0..3000 {
                let key: Key = random.random();
                let next = expected.range(key..).next().map(|(key, row)| (*key, *row));
                assert_eq!(index.find_next(&connection, &key).unwrap(), next);
                let (key, row_id) = match (next, random.random_range(0..8)) {
                    (Some((key, _)), 0) => (key, None),
                    (Some((key, _)), 1) => (key, Some(1)),
                    _ => (key, Some(random.random_range(0..1 << 48))),
                };
                index.set_row(&connection, &key, row_id).unwrap();
                expected.remove(&key);
                expected.extend(row_id.map(|row_id| (key, row_id)));
            }
            root = index.write_changes(&connection).unwrap();
        }
        assert!(root.node_count > MAX_NODE_ITEMS as u64 + 3);
    }
}
