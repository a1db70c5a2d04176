//! Telling a bare mount point from a folder, by what the system is set to mount there.

use std::fs;
use std::path::{Path, PathBuf};

/// The mount point at or above this folder that has no disk on it, if there is one.
pub(super) fn missing_under(folder: &Path) -> Option<PathBuf> {
    let read = |path: &Path| Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned());
    let units = fs::read_dir("/etc/systemd/system").into_iter().flatten().flatten().map(|it| it.path());
    let units = units.filter(|path| path.extension().is_some_and(|it| it == "mount"));
    let units = Vec::from_iter(units.filter_map(|path| read(&path))).join("\n");
    missing(
        folder,
        &read("/etc/fstab".as_ref()).unwrap_or_default(),
        &units,
        &read("/proc/self/mounts".as_ref())?,
    )
}

fn missing(folder: &Path, fstab: &str, units: &str, mounts: &str) -> Option<PathBuf> {
    let of_units = units.lines().filter_map(|line| line.trim().strip_prefix("Where=")).map(PathBuf::from);
    // In a chroot no mount is listed at the root.
    let mut meant =
        points(fstab).chain(of_units).filter(|it| it.parent().is_some() && folder.starts_with(it));
    meant.find(|point| points(mounts).all(|it| !(it.starts_with(point) && folder.starts_with(it))))
}

/// The second field of each line, as fstab(5) has it.
fn points(table: &str) -> impl Iterator<Item = PathBuf> {
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    lines.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn b760_a_folder_is_refused_while_the_disk_that_belongs_there_is_not_mounted() {
        let fstab = "UUID=1 / ext4 defaults\n#UUID=2 /srv ext4\n\nUUID=3\t/mnt/big\\040disk/ xfs nofail\n";
        let (units, bare) = ("[Mount]\nWhere=/mnt/other\n", "/dev/a / ext4 rw 0 0\n");
        let missing = |folder: &str, mounts: &str| missing(folder.as_ref(), fstab, units, mounts);
        assert_eq!(missing("/mnt/big disk/eras", bare), Some("/mnt/big disk".into()));
        assert_eq!(missing("/mnt/other", bare), Some("/mnt/other".into()));
        assert_eq!(missing("/mnt/big disk/eras", "/dev/b /mnt/big\\040disk xfs rw 0 0\n"), None);
        assert_eq!(["/srv/eras", "/mnt/others"].map(|folder| missing(folder, bare)), [None, None]);
    }
}
