//! Keeps the replica in parts, by reading its source against the table in lib.rs, and the map of it true.

use std::fs;
use std::path::{Path, PathBuf};

/// The table's rows after this module's, and before the router's, are the parts.
const LAST_SHARED: &str = "chain";
const ROUTER: &str = "replica";

fn src() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}

/// The modules in each row of the table.
fn table() -> Vec<Vec<String>> {
    let lib = fs::read_to_string(src().join("lib.rs")).unwrap();
    let cells = lib.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('|').next());
    cells.map(|cell| cell.split('`').step_by(2).map(str::to_owned).collect()).collect()
}

struct Source {
    path: PathBuf,
    /// The module of the crate's root that it is in, and how many levels below the root it is.
    module: String,
    depth: usize,
    /// Without comments or tests.
    code: String,
}

fn sources(folder: &Path) -> Vec<Source> {
    let mut found = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap();
        if ["lib", "testing", "tests"].iter().any(|skipped| name == *skipped) {
            continue;
        }
        if path.is_dir() {
            found.extend(sources(&path));
            continue;
        }
        let levels = path.strip_prefix(src()).unwrap().with_extension("");
        let module = levels.iter().next().unwrap().to_str().unwrap().to_owned();
        let depth = levels.iter().filter(|level| *level != "mod").count();
        let text = fs::read_to_string(&path).unwrap();
        let lines = text.lines().take_while(|line| *line != "mod tests {");
        let code = lines.filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n");
        found.push(Source { path, module, depth, code });
    }
    found
}

impl Source {
    /// What follows each path that starts at the crate's root. A group of imports gives an empty name.
    fn imports(&self) -> Vec<String> {
        let code = self.code.replace(&"super::".repeat(self.depth), "crate::");
        let name = |rest: &str| rest.chars().take_while(|c| c.is_alphanumeric() || *c == '_').collect();
        code.split("crate::").skip(1).map(name).filter(|name| *name != self.module).collect()
    }
}

#[test]
fn imports_run_only_upward_in_the_table_and_no_part_imports_another() {
    let table = table();
    let row = |module: &str| table.iter().position(|row| row.iter().any(|name| name == module));
    let is_part = |it: usize| row(LAST_SHARED).unwrap() < it && it < row(ROUTER).unwrap();
    let modules = table.concat();
    let place = |module: &str| modules.iter().position(|name| name == module);
    for source in sources(&src()) {
        let path = source.path.display();
        let own = row(&source.module).unwrap_or_else(|| panic!("{path} is not in the table in lib.rs"));
        for import in source.imports() {
            let other = row(&import).unwrap_or_else(|| panic!("{path}: import `{import}` by its module"));
            assert!(
                place(&import) < place(&source.module),
                "{path} imports `{import}`, which is listed later"
            );
            assert!(!(is_part(own) && is_part(other)), "{path} imports `{import}`: leave a notice instead");
        }
    }
}

#[test]
fn only_the_router_knows_the_replica_and_only_it_can_change_the_chain() {
    for Source { path, module, code, .. } in sources(&src()) {
        let names_it = code.split(|c: char| !c.is_alphanumeric()).any(|word| word == "Replica");
        assert_eq!(names_it, path == src().join("replica.rs"), "{}", path.display());
        let may_change = [LAST_SHARED, ROUTER].contains(&module.as_str());
        assert!(may_change || !code.contains("mut Blocks"), "{} changes the chain", path.display());
    }
}

#[test]
fn each_step_of_the_architecture_page_names_functions_that_are_in_its_file() {
    let crates = src().join("../..");
    let page = fs::read_to_string(crates.join("../docs/develop/architecture.md")).unwrap();
    let rows = page.lines().map(|line| line.split('|').map(str::trim).collect::<Vec<_>>());
    let steps: Vec<_> =
        rows.filter(|cells| cells.get(1).is_some_and(|it| it.parse::<u8>().is_ok())).collect();
    assert!(!steps.is_empty());
    for cells in steps {
        let file = cells[2].trim_matches('`');
        let code = fs::read_to_string(crates.join(file)).unwrap_or_else(|_| panic!("there is no {file}"));
        for function in cells[3].split('`').skip(1).step_by(2) {
            let is_there = ['(', '<'].iter().any(|next| code.contains(&format!("fn {function}{next}")));
            assert!(is_there, "docs/develop/architecture.md names `{function}`, which is not in {file}");
        }
    }
}
