//! Lists the references that a spreadsheet or an encoding may have reduced to one plain text.
//!
//! The log has only the tag of a payment's reference, so each original must be guessed. A wrong
//! guess costs one hash, and refuses nothing.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use anyhow::Result;

use crate::Order;
use crate::encoding::remove_diacritics;
use crate::id::{Tag, TagKey};
use crate::reference::normalize_text;
use crate::similarity::UNNAMED_KEY;
use crate::state_file::{KeyPrefix, Tables};

/// Bounds the time for which a transaction delays other processes.
const MAX_TAGS_PER_PAGE: usize = 4096;
/// For each alphabet. The number of all forms is exponential in the length of a reference.
const MAX_ACCENTED_FORMS: usize = 256;
/// The prefixes and suffixes that mark a cell as text, as a formula or as a number.
const QUOTES: [(&str, &str); 14] = [
    ("'", ""),
    ("''", ""),
    ("'", "'"),
    ("", "'"),
    ("\"", ""),
    ("\"", "\""),
    ("", "\""),
    ("=\"", "\""),
    ("=", ""),
    ("=+", ""),
    ("+", ""),
    ("#", ""),
    ("# ", ""),
    ("", "#"),
];
/// The accented letters of each language. Those of German, Spanish, Italian, Portuguese, French,
/// Dutch, Catalan, the Nordic languages, Polish, Czech, Slovak, Hungarian, Romanian, Croatian,
/// Turkish, Lithuanian, Latvian, Estonian and Maltese. The subsets of French before them have fewer
/// forms, and so reach more accents.
const ALPHABETS: [&str; 21] = [
    "é",
    "éè",
    "äöü",
    "áéíñóúü",
    "àèéìòù",
    "áàâãçéêíóôõú",
    "àâçèéêëîïôùûüÿ",
    "èéëïöü",
    "àçèéíïòóúü",
    "áäåéíóöøúý",
    "ąćęłńóśźż",
    "áčďéěíňóřšťúůýž",
    "áäčďéíĺľňóôŕšťúýž",
    "áéíóöőúüű",
    "ăâîșşțţ",
    "čćđšž",
    "âçğıİîöşûü",
    "ąčęėįšųūž",
    "āčēģīķļņšūž",
    "äõöšüž",
    "àċġż",
];

/// The tags of payments that are known only from the log. A row can take thousands of hashes, so
/// they are compared with this copy, outside the record's transactions.
#[derive(Default)]
pub struct UnnamedTags {
    tags: HashSet<Tag>,
    /// By the fingerprint of each loaded payment. A new or changed entry gets a higher row id.
    next_row_ids: HashMap<Option<i64>, u64>,
}

impl UnnamedTags {
    /// Adds the tags of payments that may equal one of `orders`. Returns whether more may remain.
    pub fn load_page<'a>(
        &mut self,
        tables: &mut Tables,
        orders: impl Iterator<Item = &'a Order>,
    ) -> Result<bool> {
        let fingerprints = orders.map(|it| Some(it.payment.compute_fingerprint()));
        let mut tag_count = 0;
        for fingerprint in HashSet::<_>::from_iter(fingerprints.chain([None])) {
            let prefix = KeyPrefix::from_similarity_key(UNNAMED_KEY, fingerprint);
            let first_row_id = self.next_row_ids.get(&fingerprint).copied().unwrap_or(0);
            for entry in tables.iter_entries_from(prefix, first_row_id) {
                let entry = entry?;
                self.tags.insert(entry.tag);
                self.next_row_ids.insert(fingerprint, entry.row_id + 1);
                tag_count += 1;
                if tag_count == MAX_TAGS_PER_PAGE {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the order's reference with each choice of quotes or accents that has a loaded tag.
    pub fn list_matches(&self, tag_key: &TagKey, order: &Order) -> Vec<String> {
        let fingerprints = [Some(order.payment.compute_fingerprint()), None];
        if !fingerprints
            .iter()
            .any(|it| self.next_row_ids.contains_key(it))
        {
            return Vec::new();
        }
        let originals = list_originals(&order.reference.normalize()).into_iter();
        originals
            .filter(|it| self.tags.contains(&tag_key.derive_tag(it)))
            .collect()
    }
}

/// Returns normalized references that become the normalized `text` without their quotes or accents.
fn list_originals(text: &str) -> Vec<String> {
    static LETTER_PAIRS: LazyLock<[Vec<[String; 2]>; ALPHABETS.len()]> =
        LazyLock::new(|| ALPHABETS.map(list_letter_pairs));
    let mut originals = Vec::from(QUOTES.map(|(prefix, suffix)| [prefix, text, suffix].concat()));
    originals.extend(
        LETTER_PAIRS
            .iter()
            .flat_map(|it| list_accented_forms(text, it)),
    );
    originals
}

/// Returns the ASCII base letter and the normalized form of each letter of `alphabet`.
fn list_letter_pairs(alphabet: &str) -> Vec<[String; 2]> {
    let letters = alphabet.chars().map(|it| normalize_text(&it.to_string()));
    letters.map(|it| [remove_diacritics(&it), it]).collect()
}

/// Returns the forms of `text` in one alphabet, those with the fewest accents first.
fn list_accented_forms(text: &str, letter_pairs: &[[String; 2]]) -> Vec<String> {
    let mut substitutions = Vec::new();
    for [base, letter] in letter_pairs {
        let offsets = (0..text.len()).filter(|it| text.as_bytes()[*it] == base.as_bytes()[0]);
        substitutions.extend(offsets.map(|offset| (offset, letter.as_str())));
    }
    // A breadth-first search. Each form gains accents only before its first, where offsets are unchanged.
    let (mut forms, mut index) = (vec![(text.to_owned(), text.len())], 0);
    while index < forms.len() && forms.len() <= MAX_ACCENTED_FORMS {
        let (form, end) = forms[index].clone();
        let remaining = substitutions.iter().filter(|(offset, _)| *offset < end);
        for &(offset, letter) in remaining.take(MAX_ACCENTED_FORMS + 1 - forms.len()) {
            forms.push((
                [&form[..offset], letter, &form[offset + 1..]].concat(),
                offset,
            ));
        }
        index += 1;
    }
    forms.into_iter().skip(1).map(|(form, _)| form).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_accented_letter_has_one_ascii_base_letter() {
        for [base, letter] in list_letter_pairs(&ALPHABETS.concat()) {
            assert!(base.len() == 1 && base != letter, "{letter}");
        }
    }
}
