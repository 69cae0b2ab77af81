//! The static and dynamic tables of HPACK (RFC 7541, sections 2.3 and 4).

use std::collections::VecDeque;

/// What each field adds to the size of a table or a header list, besides its name and value.
const FIELD_OVERHEAD_BYTES: usize = 32;

pub fn count_field_bytes(name: &[u8], value: &[u8]) -> usize {
    name.len() + value.len() + FIELD_OVERHEAD_BYTES
}

pub struct HeaderTable {
    /// The names and values of the dynamic table, newest first.
    fields: VecDeque<(Vec<u8>, Vec<u8>)>,
    used_bytes: usize,
    max_bytes: usize,
}

impl HeaderTable {
    pub fn new(max_bytes: u32) -> Self {
        Self {
            fields: VecDeque::new(),
            used_bytes: 0,
            max_bytes: max_bytes as usize,
        }
    }

    /// Returns the name and value at `index`, which starts at 1 in the static table.
    pub fn get_field(&self, index: u32) -> Option<(&[u8], &[u8])> {
        let offset = index.checked_sub(1)? as usize;
        if let Some((name, value)) = STATIC_FIELDS.get(offset) {
            return Some((name.as_bytes(), value.as_bytes()));
        }
        let (name, value) = self.fields.get(offset - STATIC_FIELDS.len())?;
        Some((name, value))
    }

    /// A field above the limit empties the dynamic table.
    pub fn insert_field(&mut self, name: Vec<u8>, value: Vec<u8>) {
        self.used_bytes += count_field_bytes(&name, &value);
        self.fields.push_front((name, value));
        self.evict_fields();
    }

    pub fn set_max_bytes(&mut self, max_bytes: u32) {
        self.max_bytes = max_bytes as usize;
        self.evict_fields();
    }

    fn evict_fields(&mut self) {
        while self.used_bytes > self.max_bytes
            && let Some((name, value)) = self.fields.pop_back()
        {
            self.used_bytes -= count_field_bytes(&name, &value);
        }
    }
}

const STATIC_FIELDS: [(&str, &str); 61] = [
    (":authority", ""),
    (":method", "GET"),
    (":method", "POST"),
    (":path", "/"),
    (":path", "/index.html"),
    (":scheme", "http"),
    (":scheme", "https"),
    (":status", "200"),
    (":status", "204"),
    (":status", "206"),
    (":status", "304"),
    (":status", "400"),
    (":status", "404"),
    (":status", "500"),
    ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"),
    ("accept-language", ""),
    ("accept-ranges", ""),
    ("accept", ""),
    ("access-control-allow-origin", ""),
    ("age", ""),
    ("allow", ""),
    ("authorization", ""),
    ("cache-control", ""),
    ("content-disposition", ""),
    ("content-encoding", ""),
    ("content-language", ""),
    ("content-length", ""),
    ("content-location", ""),
    ("content-range", ""),
    ("content-type", ""),
    ("cookie", ""),
    ("date", ""),
    ("etag", ""),
    ("expect", ""),
    ("expires", ""),
    ("from", ""),
    ("host", ""),
    ("if-match", ""),
    ("if-modified-since", ""),
    ("if-none-match", ""),
    ("if-range", ""),
    ("if-unmodified-since", ""),
    ("last-modified", ""),
    ("link", ""),
    ("location", ""),
    ("max-forwards", ""),
    ("proxy-authenticate", ""),
    ("proxy-authorization", ""),
    ("range", ""),
    ("referer", ""),
    ("refresh", ""),
    ("retry-after", ""),
    ("server", ""),
    ("set-cookie", ""),
    ("strict-transport-security", ""),
    ("transfer-encoding", ""),
    ("user-agent", ""),
    ("vary", ""),
    ("via", ""),
    ("www-authenticate", ""),
];
