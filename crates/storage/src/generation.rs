//! Generations: several versions of a log, or of the archives, side by side in one directory.
//!
//! The files of generation N end with `@N`, except that generation 0 has no suffix. A recovery or a restore
//! writes a new generation, so it never modifies the files that it may replace.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::disk::{choose_discard_prefix, ignore_absence, open_if_present};
use crate::log::FILE_PREFIXES;
use crate::{Disk, File, OpenMode};

const SEPARATOR: char = '@';
/// A file with this suffix has no effect until its rename.
const TEMPORARY_SUFFIX: &str = ".tmp";

/// The generations of a log, or of all archives in a directory.
#[derive(Clone, Debug)]
pub struct Generations {
    disk: Arc<dyn Disk>,
    prefixes: &'static [&'static str],
}

impl Generations {
    /// Refers to the header, the segments and the snapshots on `disk`.
    pub fn for_log(disk: Arc<dyn Disk>) -> Self {
        Self { disk, prefixes: &FILE_PREFIXES }
    }

    /// Refers to the archives on `disk`.
    pub fn for_archives(disk: Arc<dyn Disk>) -> Self {
        Self { disk, prefixes: &["archive."] }
    }

    /// Returns the generations that have a file, in ascending order. A missing directory has none.
    pub fn list_numbers(&self) -> io::Result<Vec<u32>> {
        let names = ignore_absence(self.disk.list_files())?.unwrap_or_default();
        let files = names.iter().filter(|name| self.has_prefix(name)).map(|name| parse_name(name));
        let numbers =
            files.filter(|(name, _)| !name.ends_with(TEMPORARY_SUFFIX)).map(|(_, number)| number);
        Ok(BTreeSet::from_iter(numbers).into_iter().collect())
    }

    /// Returns the highest of [`Self::list_numbers`], or 0.
    pub fn find_newest(&self) -> io::Result<u32> {
        Ok(self.list_numbers()?.pop().unwrap_or(0))
    }

    /// Returns the directory with the files of generation `number` under their ordinary names, and without
    /// those of other generations.
    pub fn open_view(&self, number: u32) -> Arc<dyn Disk> {
        Arc::new(GenerationView { generations: self.clone(), number })
    }

    /// Returns the ordinary names of the files of generation `number`, apart from temporary ones.
    pub fn list_names(&self, number: u32) -> io::Result<Vec<String>> {
        let mut names = self.open_view(number).list_files()?;
        names.retain(|name| self.has_prefix(name) && !name.ends_with(TEMPORARY_SUFFIX));
        Ok(names)
    }

    /// Durably adds the files `names` of generation `source` to `destination`, as hard links. A linked file
    /// must not be modified: see [`Archive::detach`](crate::Archive::detach).
    pub fn link_files(&self, source: u32, destination: u32, names: &[String]) -> io::Result<()> {
        for name in names {
            self.disk
                .link_file(&self.format_name(name, source), &self.format_name(name, destination))?;
        }
        self.disk.sync_directory()
    }

    /// Durably takes the files of generation `number` out of it, except `kept_names`.
    pub fn discard_files(&self, number: u32, kept_names: &[&str]) -> io::Result<()> {
        discard_unshared_files(&*self.open_view(number), self.prefixes, kept_names)
    }

    fn has_prefix(&self, name: &str) -> bool {
        self.prefixes.iter().any(|prefix| name.starts_with(prefix))
    }

    fn format_name(&self, name: &str, number: u32) -> String {
        match number > 0 && self.has_prefix(name) {
            true => format!("{name}{SEPARATOR}{number}"),
            false => name.into(),
        }
    }
}

/// Returns the ordinary name and the generation of the file `name`.
fn parse_name(name: &str) -> (&str, u32) {
    let parsed = name.rsplit_once(SEPARATOR).and_then(|(ordinary_name, suffix)| {
        let number = suffix.parse().ok().filter(|number: &u32| number.to_string() == suffix)?;
        (number > 0).then_some((ordinary_name, number))
    });
    parsed.unwrap_or((name, 0))
}

/// Durably renames each file with one of `prefixes` to `discarded.N.*`, except `kept_names`. A file with a
/// second name is removed instead, so that deleting that name frees its space.
pub(crate) fn discard_unshared_files(
    disk: &dyn Disk,
    prefixes: &[&str],
    kept_names: &[&str],
) -> io::Result<()> {
    let new_prefix = choose_discard_prefix(&[disk], prefixes)?;
    for name in disk.list_files()? {
        if prefixes.iter().any(|prefix| name.starts_with(prefix)) && !kept_names.contains(&&*name) {
            match has_other_name(disk, &name)? {
                true => disk.remove_file(&name)?,
                false => disk.rename_file(&name, &format!("{new_prefix}{name}"))?,
            }
        }
    }
    disk.sync_directory()
}

pub(crate) fn has_other_name(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    let Some(file) = open_if_present(disk, name, OpenMode::Read)? else { return Ok(false) };
    Ok(file.get_link_count()? > 1)
}

#[derive(Debug)]
struct GenerationView {
    generations: Generations,
    number: u32,
}

impl GenerationView {
    fn resolve_name(&self, name: &str) -> String {
        self.generations.format_name(name, self.number)
    }
}

impl Disk for GenerationView {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        self.generations.disk.open_file(&self.resolve_name(name), mode)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.generations
            .disk
            .rename_file(&self.resolve_name(old_name), &self.resolve_name(new_name))
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        self.generations.disk.link_file(&self.resolve_name(name), &self.resolve_name(link_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.generations.disk.remove_file(&self.resolve_name(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.generations.disk.list_files()?;
        names.retain_mut(|name| {
            if !self.generations.has_prefix(name) {
                return true;
            }
            let (ordinary_name, number) = parse_name(name);
            name.truncate(ordinary_name.len());
            number == self.number
        });
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.generations.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.generations.disk.get_free_bytes()
    }

    fn is_reachable(&self) -> bool {
        self.generations.disk.is_reachable()
    }

    fn has_marker_file(&self, name: &str) -> bool {
        self.generations.disk.has_marker_file(&self.resolve_name(name))
    }
}
