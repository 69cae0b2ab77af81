//! Reads CSV files by column name, with errors that name the line, the column and the value.

use std::collections::VecDeque;
use std::fmt::Display;
use std::fs::File;
use std::io::{Chain, Cursor, Read};
use std::path::Path;
use std::str::FromStr;
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, bail, ensure};

/// The length of the prefix in which the delimiter and the line end are searched.
const HEADER_SEARCH_BYTES: u64 = 8192;

/// One record that is not blank.
pub struct Row<'a> {
    columns: &'a [String],
    record: &'a csv::StringRecord,
    /// The line as it is in the file, with its quotes and delimiters.
    pub source: &'a str,
    /// False for a last row without a line break, which may have been cut.
    pub is_terminated: bool,
    pub delimiter: u8,
}

impl Row<'_> {
    /// Returns the cell as written, or "" if the file has no such column.
    pub fn get_text(&self, column: &str) -> &str {
        self.get_cell(column, 0).trim_end_matches('\r')
    }

    /// Returns the cell after that of `column`, or "" if there is none.
    pub fn get_next_text(&self, column: &str) -> &str {
        self.get_cell(column, 1)
    }

    fn get_cell(&self, column: &str, offset: usize) -> &str {
        let position = self.columns.iter().position(|name| name == column);
        position
            .and_then(|position| self.record.get(position + offset))
            .unwrap_or("")
    }

    /// Returns whether the header has `column`.
    pub fn has_column(&self, column: &str) -> bool {
        self.columns.iter().any(|name| name == column)
    }

    /// Returns whether the row has more cells than the header. The extra ones are empty.
    pub fn has_extra_cells(&self) -> bool {
        self.record.len() > self.columns.len()
    }

    /// Returns whether `column` is the last one that has a name.
    pub fn is_last_column(&self, column: &str) -> bool {
        (self.columns.iter().rfind(|name| !name.is_empty())).is_some_and(|name| name == column)
    }

    /// Parses the cell without surrounding white space. An empty cell is `None`.
    pub fn parse_optional<T: FromStr<Err: Display>>(&self, column: &str) -> Result<Option<T>> {
        let text = Some(self.get_text(column).trim()).filter(|text| !text.is_empty());
        let parse = |text: &str| {
            text.parse()
                .map_err(|error| anyhow!("invalid {column} {text:?}: {error}"))
        };
        text.map(parse).transpose()
    }

    /// Parses a cell that must not be empty.
    pub fn parse<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T> {
        self.parse_optional(column)?
            .with_context(|| format!("{column} is empty"))
    }
}

/// Passes each row of the file at `path` to `handle_row`. The header must have every `required`
/// column and may have the `optional` ones, in any order and letter case. Any other column is
/// refused, because ignoring one such as `sender` would change the meaning of a payment. In a
/// column such as `a|b`, either name will do.
pub fn read_table(
    path: &Path,
    required: &[&str],
    optional: &[&str],
    handle_row: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    read_rows(path, required, optional, handle_row)
        .with_context(|| format!("cannot load {}", path.display()))
}

fn read_rows(
    path: &Path,
    required: &[&str],
    optional: &[&str],
    mut handle_row: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    let file = File::open(path)?;
    let version = read_file_version(&file)?;
    let (mut reader, delimiter) = open_reader(&file)?;
    let (mut record, mut source) = (csv::StringRecord::new(), Vec::new());
    let mut header: Option<Vec<String>> = None;
    while reader
        .read_record(&mut record)
        .map_err(describe_csv_error)?
    {
        let end_offset = reader.position().byte();
        reader.get_mut().take_source(end_offset, &mut source)?;
        // In a file with CRLF, the CR has already marked the end.
        let is_terminated = end_offset <= reader.get_ref().file_length || source.ends_with(b"\r\n");
        // A quote or a delimiter at the very end may be the start of a row that was cut.
        let may_be_cut = !is_terminated && !source.trim_ascii().is_empty();
        if !may_be_cut && record.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        let result = match &header {
            None => parse_header(&record, required, optional).map(|columns| header = Some(columns)),
            Some(columns) => {
                let source = str::from_utf8(&source)?.trim_start_matches(['\r', '\n']);
                let row = Row {
                    columns,
                    record: &record,
                    source,
                    delimiter,
                    is_terminated,
                };
                (check_cells(columns, &record).and_then(|()| check_quotes(&row)))
                    .and_then(|()| handle_row(row))
            }
        };
        result.with_context(|| format!("line {}", get_line_number(&record, reader.position())))?;
    }
    ensure!(
        read_file_version(&file)? == version,
        "the file has changed while it was read; wait until it is complete"
    );
    ensure!(
        header.is_some(),
        "the file is empty; expected the header {}",
        required.join(",")
    );
    Ok(())
}

/// Returns what changes with each write to a regular file.
fn read_file_version(file: &File) -> Result<Option<(u64, SystemTime)>> {
    let metadata = file.metadata()?;
    Ok(metadata
        .is_file()
        .then_some((metadata.len(), metadata.modified()?)))
}

/// Keeps the bytes that the CSV parser has read, because the parser does not report quotes.
struct RecordingReader<R> {
    /// The file, and then a line break, so that an unclosed quote in the last row contains one.
    inner: Chain<R, &'static [u8]>,
    /// The bytes of the file itself that have been read.
    file_length: u64,
    bytes: VecDeque<u8>,
    /// The file offset of the first of `bytes`.
    offset: u64,
}

impl<R> RecordingReader<R> {
    /// Moves the bytes before `end_offset` to `source`.
    fn take_source(&mut self, end_offset: u64, source: &mut Vec<u8>) -> std::io::Result<()> {
        source.resize((end_offset - self.offset) as usize, 0);
        self.offset = end_offset;
        self.bytes.read_exact(source)
    }
}

impl<R: Read> Read for RecordingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let byte_count = self.inner.read(buffer)?;
        self.bytes.extend(&buffer[..byte_count]);
        if !self.inner.get_ref().1.is_empty() {
            self.file_length += byte_count as u64;
        }
        Ok(byte_count)
    }
}

/// Spreadsheets separate values with a comma, a semicolon or a tab, and the header shows which.
fn open_reader(file: &File) -> Result<(csv::Reader<RecordingReader<impl Read>>, u8)> {
    // One read of a pipe can return less than the header.
    let mut start = Vec::new();
    file.take(HEADER_SEARCH_BYTES).read_to_end(&mut start)?;
    let delimiter = start.iter().find(|byte| b",;\t".contains(byte));
    let delimiter = *delimiter.unwrap_or(&b',');
    let mut builder = csv::ReaderBuilder::new();
    builder
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter);
    if start.contains(&b'\n') {
        // The default ends a record at the CR of a CRLF, which makes line numbers lag by one.
        builder.terminator(csv::Terminator::Any(b'\n'));
    }
    let reader = builder.from_reader(RecordingReader {
        inner: Cursor::new(start).chain(file).chain(&b"\n"[..]),
        file_length: 0,
        bytes: VecDeque::new(),
        offset: 0,
    });
    Ok((reader, delimiter))
}

/// A record's own position is that of the empty lines before it, so this counts back from its `end`.
fn get_line_number(record: &csv::StringRecord, end: &csv::Position) -> u64 {
    let line_break_count = record.as_slice().matches('\n').count() as u64;
    end.line()
        .saturating_sub(1 + line_break_count)
        .max(end.record())
}

fn describe_csv_error(error: csv::Error) -> anyhow::Error {
    match error.kind() {
        csv::ErrorKind::Utf8 {
            pos: Some(position),
            ..
        } => {
            anyhow!(
                "line {} is not UTF-8 text; save the file as CSV UTF-8",
                position.line()
            )
        }
        _ => error.into(),
    }
}

fn parse_header(
    record: &csv::StringRecord,
    required: &[&str],
    optional: &[&str],
) -> Result<Vec<String>> {
    let columns: Vec<String> = record
        .iter()
        .map(|name| name.trim().to_ascii_lowercase().replace(' ', "_"))
        .collect();
    if let Some(missing) = required.iter().find(|name| {
        !name
            .split('|')
            .any(|name| columns.iter().any(|it| it == name))
    }) {
        let found: String = columns.join(",").chars().take(200).collect();
        bail!(
            "column {missing} is missing: found {found:?}, expected the header {}",
            required.join(",")
        );
    }
    for (position, column) in columns
        .iter()
        .enumerate()
        .filter(|(_, name)| !name.is_empty())
    {
        let is_known = (required.iter().chain(optional))
            .flat_map(|names| names.split('|'))
            .any(|name| name == column);
        ensure!(
            is_known,
            "unknown column {column:?}; expected only {}",
            [required, optional].concat().join(",")
        );
        ensure!(
            !columns[..position].contains(column),
            "column {column} appears more than once"
        );
    }
    Ok(columns)
}

/// A value outside the named columns usually comes from an unquoted comma, as in 1,000. A line
/// break in a value usually comes from an unclosed quote, which swallows the following rows.
fn check_cells(columns: &[String], record: &csv::StringRecord) -> Result<()> {
    for (position, cell) in record.iter().enumerate() {
        // The last cell has the CR of a CRLF.
        ensure!(
            !cell.trim_end_matches('\r').contains(['\r', '\n']),
            "the value in column {} has a line break or an unclosed quote",
            position + 1
        );
        let has_name = columns.get(position).is_some_and(|name| !name.is_empty());
        ensure!(
            has_name || cell.trim().is_empty(),
            "value {cell:?} is in column {}, which has no name in the header",
            position + 1
        );
    }
    Ok(())
}

/// Fails for a row that may be meant as a comment. A reader whose first column can be text must call it.
pub fn check_comment_marker(row: &Row) -> Result<()> {
    // The source starts with a semicolon too if that delimits an empty first cell.
    let has_marker = |text: &str| {
        let mut markers = ["#", "//", "/*", "--", ";"].iter();
        markers.any(|marker| text.trim_start().starts_with(marker))
    };
    ensure!(
        !(has_marker(row.source) && has_marker(&row.record[0])),
        "the row starts with a comment marker, but CSV has no comments; delete the row, or put its first value in double quotes to use it"
    );
    Ok(())
}

/// The parser reads `"Big" order` as `Big order`, so text after a closing quote is refused. After
/// white space, or the `=` of a spreadsheet's text formula, it keeps the quotes as part of the value.
fn check_quotes(row: &Row) -> Result<()> {
    let mut source = row.source;
    for (position, cell) in row.record.iter().enumerate() {
        let mut length = cell.len();
        if source.starts_with('"') {
            length += 2 + cell.matches('"').count();
            let is_closed = |quoted: &str| {
                let value = quoted[1..].trim_end().strip_suffix('"');
                value.is_some_and(|value| value.trim_end() == cell.trim_end().replace('"', "\"\""))
            };
            ensure!(
                source.get(..length).is_some_and(is_closed),
                "the value in column {} has text after its closing quote; put the whole value in double quotes, and double each quote inside it",
                position + 1
            );
        } else {
            let text = cell.trim_start();
            ensure!(
                !text.strip_prefix('=').unwrap_or(text).starts_with('"'),
                "the value {} in column {} has white space or = before its opening quote, so the quotes may or may not belong to it; let the value start with its quote, and double each quote inside it",
                text.trim_end(),
                position + 1
            );
        }
        source = source.get(length + 1..).unwrap_or("");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn file_that_grows_while_it_is_read_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut parts = ["name\na\n", "b\n"].into_iter();
        let mut append_part = || {
            file.as_file()
                .write_all(parts.next().unwrap_or("").as_bytes())
        };
        append_part().unwrap();
        let error = read_table(file.path(), &["name"], &[], |_| Ok(append_part()?)).unwrap_err();
        assert!(format!("{error:#}").contains("has changed"), "{error:#}");
    }
}
