//! Checks the imports in `src/` against the layers that `lib.rs` documents.
//!
//! A top-level module may import only from lower layers, no module may import an item of its own
//! ancestor (a re-export would hide the real dependency), and sibling modules may form no cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};
use syn::parse::{ParseStream, Parser};
use syn::visit::{self, Visit};

/// The segments after `crate::`.
type ItemPath = Vec<String>;
/// Source text by module path.
type Sources = BTreeMap<ItemPath, String>;

fn read_sources(directory: &Path, module: &[String]) -> Sources {
    let mut sources = Sources::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        let mut module = module.to_vec();
        if !["lib", "mod"].contains(&name) {
            module.push(name.to_owned());
        }
        if path.is_dir() {
            sources.extend(read_sources(&path, &module));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            sources.insert(module, fs::read_to_string(&path).unwrap());
        }
    }
    sources
}

/// Collects every path that starts with `crate` or `super`, outside unit test modules.
#[derive(Default)]
struct ImportCollector {
    module: ItemPath,
    /// Pairs of the importing module and the imported path.
    imports: BTreeSet<(ItemPath, ItemPath)>,
}

impl ImportCollector {
    fn add_path(&mut self, segments: &[String]) {
        let mut target = self.module.clone();
        for (index, segment) in segments.iter().enumerate() {
            match segment.as_str() {
                "crate" => target.clear(),
                "super" => drop(target.pop()),
                "self" => {}
                _ if index == 0 => return,
                _ => target.push(segment.clone()),
            }
        }
        self.imports.insert((self.module.clone(), target));
    }

    fn add_use_tree(&mut self, prefix: &[String], tree: &syn::UseTree) {
        let extend_prefix = |segment: &dyn ToString| [prefix, &[segment.to_string()]].concat();
        match tree {
            syn::UseTree::Path(path) => self.add_use_tree(&extend_prefix(&path.ident), &path.tree),
            syn::UseTree::Name(name) => self.add_path(&extend_prefix(&name.ident)),
            syn::UseTree::Rename(rename) => self.add_path(&extend_prefix(&rename.ident)),
            syn::UseTree::Glob(_) => self.add_path(&extend_prefix(&"*")),
            syn::UseTree::Group(group) => {
                for item in &group.items {
                    self.add_use_tree(prefix, item);
                }
            }
        }
    }

    /// A macro's arguments have no fixed grammar, so this scans their tokens.
    fn add_macro_tokens(&mut self, tokens: TokenStream) {
        let scan_tokens = |input: ParseStream| {
            while !input.is_empty() {
                if input.peek(syn::Token![crate]) || input.peek(syn::Token![super]) {
                    self.visit_expr_path(&input.parse()?);
                } else if let TokenTree::Group(group) = input.parse()? {
                    self.add_macro_tokens(group.stream());
                }
            }
            Ok(())
        };
        scan_tokens.parse2(tokens).unwrap();
    }
}

impl Visit<'_> for ImportCollector {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.add_use_tree(&[], &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        let segments = path.segments.iter();
        self.add_path(&Vec::from_iter(
            segments.map(|segment| segment.ident.to_string()),
        ));
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, invocation: &syn::Macro) {
        self.visit_path(&invocation.path);
        self.add_macro_tokens(invocation.tokens.clone());
    }

    fn visit_item_mod(&mut self, item: &syn::ItemMod) {
        if item.ident != "tests" {
            self.module.push(item.ident.to_string());
            visit::visit_item_mod(self, item);
            self.module.pop();
        }
    }

    // `pub(super)` imports nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}
}

/// Returns the row index of each module in the crate documentation's table. Row 0 is the top.
fn parse_layers(crate_source: &str) -> BTreeMap<&str, usize> {
    let (_, table) = crate_source.split_once("```text").unwrap();
    let (table, _) = table.split_once("```").unwrap();
    let rows = table.split("//!").enumerate();
    rows.flat_map(|(index, row)| row.split(',').map(move |name| (name.trim(), index)))
        .collect()
}

/// Returns the modules that are on a cycle of `edges`, or between two cycles.
fn find_cyclic_modules(mut edges: BTreeSet<(String, String)>) -> BTreeSet<String> {
    loop {
        let (importers, targets): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
        if importers == targets {
            return importers;
        }
        edges.retain(|(importer, target)| targets.contains(importer) && importers.contains(target));
    }
}

fn find_violations(sources: &Sources) -> Vec<String> {
    let layers = parse_layers(&sources[&ItemPath::new()]);
    let mut violations = Vec::new();
    let mut collector = ImportCollector::default();
    for (module, source) in sources {
        if let [name] = &module[..]
            && !layers.contains_key(name.as_str())
        {
            violations.push(format!("{name} has no layer in lib.rs"));
        }
        collector.module = module.clone();
        collector.visit_file(&syn::parse_file(source).unwrap());
    }

    let mut sibling_edges = BTreeSet::new();
    for (module, target) in &collector.imports {
        if target.starts_with(module) {
            continue;
        }
        let depth = module
            .iter()
            .zip(target)
            .take_while(|(a, b)| a == b)
            .count();
        let get_layer = |path: &[String]| layers.get(path[0].as_str()).copied();
        let sibling = target
            .get(..=depth)
            .filter(|path| sources.contains_key(*path));
        if let Some(sibling) = sibling {
            sibling_edges.insert((module[..=depth].join("::"), sibling.join("::")));
        }
        if sibling.is_none() || (depth == 0 && get_layer(target) <= get_layer(module)) {
            let (module, target) = (module.join("::"), target.join("::"));
            violations.push(format!("upward import: {module} imports {target}"));
        }
    }
    let cyclic_modules = find_cyclic_modules(sibling_edges);
    violations.extend(
        cyclic_modules
            .iter()
            .map(|module| format!("import cycle through {module}")),
    );
    violations
}

fn read_crate_sources() -> Sources {
    read_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &[])
}

#[test]
fn imports_point_downward_and_form_no_cycle() {
    let violations = find_violations(&read_crate_sources());
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn injected_violations_are_reported() {
    let upward_import = "upward import: fetch imports validator::Config";
    for (module, code, expected) in [
        (
            "fetch",
            "use crate::{io::Now, validator::{Config as C}};",
            upward_import,
        ),
        (
            "fetch",
            "fn f(_: Vec<super::validator::Config>) {}",
            upward_import,
        ),
        ("fetch", "m!([crate::validator::Config; 2]);", upward_import),
        (
            "fetch",
            "use crate::Config;",
            "upward import: fetch imports Config",
        ),
        (
            "fetch",
            "use crate::election;",
            "upward import: fetch imports election",
        ),
        (
            "io::timer",
            "use super::Job;",
            "upward import: io::timer imports io::Job",
        ),
        (
            "io::job_cache",
            "use super::context::Context;",
            "import cycle through io::job",
        ),
        ("unlisted", "", "unlisted has no layer in lib.rs"),
    ] {
        let mut sources = read_crate_sources();
        let path = module.split("::").map(str::to_owned).collect();
        sources.entry(path).or_default().push_str(code);
        let violations = find_violations(&sources);
        assert!(
            violations.contains(&expected.to_owned()),
            "{code}: {violations:#?}"
        );
    }
}
