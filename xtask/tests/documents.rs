//! The documents' links lead somewhere, the indexes leave nothing out, and the manual is short.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};

/// What builds and runs leave behind.
const GENERATED: [&str; 4] = ["target", "node_modules", "out", "devnet"];

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("")
}

fn files_under(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let is_source = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        entry.depth() == 0 || !(name.starts_with('.') || GENERATED.contains(&&*name))
    };
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().filter_entry(is_source);
    entries.map(Result::unwrap).filter(|entry| entry.file_type().is_file()).map(DirEntry::into_path)
}

fn pages() -> impl Iterator<Item = PathBuf> {
    files_under(&root()).filter(|path| path.extension().is_some_and(|it| it == "md"))
}

/// A page without its blocks of code.
fn prose(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("```").step_by(2).collect()
}

/// What a page links to within the repository.
fn targets(page: &Path) -> Vec<String> {
    let prose = prose(page);
    let targets = prose.split("](").skip(1).filter_map(|rest| rest.split(')').next());
    targets.filter(|target| !target.contains("://")).map(String::from).collect()
}

/// The paths that a page links to, without their fragments.
fn links(page: &Path) -> BTreeSet<String> {
    let targets = targets(page);
    let paths = targets.iter().filter_map(|target| target.split('#').next());
    paths.filter(|path| !path.is_empty()).map(String::from).collect()
}

/// The fragments that lead to a page's headings, as GitHub spells them.
fn fragments(page: &Path) -> BTreeSet<String> {
    let spell = |heading: &str| {
        let kept = heading.chars().filter(|it| it.is_alphanumeric() || " -_".contains(*it));
        kept.collect::<String>().trim().to_lowercase().replace(' ', "-")
    };
    prose(page).lines().filter(|line| line.starts_with('#')).map(spell).collect()
}

fn assert_indexed(folder: &Path, paths: impl Iterator<Item = PathBuf>) {
    let index = folder.join("README.md");
    let listed: BTreeSet<PathBuf> = links(&index).iter().map(|link| folder.join(link)).collect();
    let paths: Vec<PathBuf> = paths.filter(|path| *path != index).collect();
    let unlisted: Vec<_> = paths.iter().filter(|path| !listed.contains(*path)).collect();
    assert!(!paths.is_empty());
    assert!(unlisted.is_empty(), "add these to {}: {unlisted:#?}", index.display());
}

#[test]
fn every_relative_link_leads_to_a_file() {
    let (mut checked, mut broken) = (0, Vec::new());
    for page in pages() {
        for link in links(&page) {
            checked += 1;
            if !page.with_file_name(&link).exists() {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(checked > 0);
    assert!(broken.is_empty(), "these links lead nowhere: {broken:#?}");
}

/// The journal's entries speak of the manual as it was.
#[test]
fn every_link_to_a_heading_in_the_manual_finds_it() {
    let (mut checked, mut broken) = (0, Vec::new());
    for page in pages().filter(|page| !page.starts_with(root().join("journal"))) {
        for target in targets(&page) {
            let Some((path, fragment)) = target.split_once('#') else { continue };
            let other = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            let other = if other.is_dir() { other.join("README.md") } else { other };
            checked += 1;
            if !fragments(&other).contains(fragment) {
                broken.push(format!("{}: {target}", page.display()));
            }
        }
    }
    assert!(checked > 0);
    assert!(broken.is_empty(), "these links name no heading: {broken:#?}");
}

#[test]
fn the_journals_index_lists_every_entry() {
    let journal = root().join("journal");
    assert_indexed(&journal, files_under(&journal));
}

#[test]
fn no_two_of_the_journals_entries_have_one_number() {
    let mut numbers = BTreeSet::new();
    for entry in fs::read_dir(root().join("journal")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        // A bug's entry has the bug's number.
        if !["B", "README.md", "subjects.md", "changed-tests", "runs"]
            .iter()
            .any(|start| name.starts_with(start))
        {
            let number = name.split('-').next().and_then(|number| number.parse::<u32>().ok());
            assert!(number.is_some_and(|it| numbers.insert(it)), "journal/{name} needs a number of its own");
        }
    }
}

#[test]
fn the_scenarios_index_lists_the_folder_that_each_scenario_is_in() {
    let scenarios = root().join("scenarios");
    let files = files_under(&scenarios).filter(|path| path.ends_with("scenario.json"));
    assert_indexed(&scenarios, files.map(|path| path.ancestors().nth(2).unwrap().into()));
}

/// It counts as `git ls-files -z '*.md' ':!journal' | xargs -0 cat | wc -w` does, the borders of tables too.
/// But it leaves out the lists of bugs and of promises, which must be whole however long they are.
#[test]
fn the_manual_stays_short() {
    const MOST_WORDS: usize = 44_000;
    const EXEMPT: [&str; 3] = ["journal", "docs/known-issues.md", "blackbox/PROMISES.md"];
    let words: usize = pages()
        .filter(|page| EXEMPT.iter().all(|exempt| !page.starts_with(root().join(exempt))))
        .map(|page| fs::read_to_string(page).unwrap().split_whitespace().count())
        .sum();
    assert!(words <= MOST_WORDS, "the manual has {words} words: cut repeats, and move history to journal/");
}
