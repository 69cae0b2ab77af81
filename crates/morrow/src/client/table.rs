//! Reads CSV files by column name, with errors that name the line, the column and the value.

use std::fmt::Display;
use std::fs::File;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};

/// One record that is not blank.
pub struct Row<'a> {
    columns: &'a [String],
    record: &'a csv::StringRecord,
}

impl Row<'_> {
    /// Returns the cell as written, or "" if the file has no such column.
    pub fn get_text(&self, column: &str) -> &str {
        let position = self.columns.iter().position(|name| name == column);
        position
            .and_then(|position| self.record.get(position))
            .unwrap_or("")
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
/// column and may have the `optional` ones, in any order and letter case.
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
    let mut builder = csv::ReaderBuilder::new();
    let mut reader = builder
        .has_headers(false)
        .flexible(true)
        .from_reader(File::open(path)?);
    let mut record = csv::StringRecord::new();
    let mut header: Option<Vec<String>> = None;
    while reader
        .read_record(&mut record)
        .map_err(describe_csv_error)?
    {
        if record.iter().all(|cell| cell.trim().is_empty()) {
            continue;
        }
        let result = match &header {
            None => parse_header(&record, required, optional).map(|columns| header = Some(columns)),
            Some(columns) => check_cells(columns, &record).and_then(|()| {
                handle_row(Row {
                    columns,
                    record: &record,
                })
            }),
        };
        result.with_context(|| {
            format!("line {}", record.position().map_or(0, csv::Position::line))
        })?;
    }
    ensure!(
        header.is_some(),
        "the file is empty; expected the header {}",
        required.join(",")
    );
    Ok(())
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
        .map(|name| name.trim().to_ascii_lowercase())
        .collect();
    if let Some(missing) = required
        .iter()
        .find(|name| !columns.iter().any(|column| column == *name))
    {
        let found: String = columns.join(",").chars().take(200).collect();
        bail!(
            "column {missing} is missing: found {found:?}, expected the comma-separated header {}",
            required.join(",")
        );
    }
    for (position, column) in columns
        .iter()
        .enumerate()
        .filter(|(_, name)| !name.is_empty())
    {
        let is_known = required.contains(&column.as_str()) || optional.contains(&column.as_str());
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
        ensure!(
            !cell.trim().contains(['\r', '\n']),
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
