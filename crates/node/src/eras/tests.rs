//! Moves of the eras, and copies of a store that has moved them.

use std::fs::File;
use std::process::Command;

use tempfile::TempDir;

use super::*;

const BODY: &str = "eras/000000000001/000000000007";

/// A home whose store has one file of bodies, and two other disks.
fn home() -> (TempDir, Config, [PathBuf; 2]) {
    let folder = tempfile::tempdir().unwrap();
    let root = fs::canonicalize(folder.path()).unwrap();
    let config = Config::follower(&root, vec!["http://127.0.0.1:1".into()], ([127, 0, 0, 1], 0).into());
    let config = config.write(&root.join("home")).unwrap();
    files::create(&config.store_path().join(BODY), b"bodies", files::PUBLIC).unwrap();
    let disks = ["first", "second"].map(|name| root.join(name));
    disks.iter().for_each(|disk| fs::create_dir(disk).unwrap());
    (folder, config, disks)
}

fn place(config: &Config, disk: Option<&PathBuf>) -> Result<PathBuf> {
    Config { eras: disk.cloned(), ..config.clone() }.place_eras()?;
    assert_eq!(fs::read(config.store_path().join(BODY))?, b"bodies");
    Ok(fs::canonicalize(config.store_path().join(BODY))?)
}

#[test]
fn eras_follow_the_setting_from_disk_to_disk_and_stay_when_it_is_removed() {
    let (_folder, config, [first, second]) = home();
    let moved = place(&config, Some(&first)).unwrap();
    assert!(moved.starts_with(&first));
    assert_eq!([Some(&first), None].map(|disk| place(&config, disk).unwrap()), [moved.clone(), moved]);
    assert!(place(&config, Some(&second)).unwrap().starts_with(&second));
    assert_eq!([OsFs.list(&first).unwrap(), OsFs.list(&config.store_path()).unwrap()], [vec![], vec![ERAS]]);
}

#[test]
fn a_move_that_was_cut_short_at_any_step_loses_nothing_with_the_setting_or_without() {
    for (steps, is_set) in (1..=4).flat_map(|steps| [(steps, true), (steps, false)]) {
        let (_folder, config, [disk, _]) = home();
        let (store, target) = (config.store_path(), disk.join("tessel-eras-1"));
        let all: [&dyn Fn() -> io::Result<()>; 4] = [
            &|| symlink(&target, store.join(NEXT)),
            &|| copy(&store.join(ERAS), &target).map(|_| owner::claim(&store.join(NEXT)).unwrap()),
            &|| fs::rename(store.join(ERAS), store.join(PREVIOUS)),
            &|| fs::rename(store.join(NEXT), store.join(ERAS)),
        ];
        all[..steps].iter().for_each(|step| step().unwrap());
        let found = place(&config, is_set.then_some(&disk)).unwrap();
        let is_moved = is_set || steps > 2;
        assert_eq!(found.starts_with(&disk), is_moved, "after {steps} steps");
        assert_eq!(OsFs.list(&disk).unwrap().len(), usize::from(is_moved));
        assert_eq!(OsFs.list(&store).unwrap(), [ERAS]);
    }
}

#[test]
fn a_folder_that_the_operator_has_linked_is_never_removed() {
    let (_folder, config, [first, second]) = home();
    let eras = config.store_path().join(ERAS);
    fs::rename(&eras, &first).and_then(|()| symlink(&first, &eras)).unwrap();
    let before = fs::canonicalize(config.store_path().join(BODY)).unwrap();
    place(&config, Some(&first)).unwrap();
    assert!(place(&config, Some(&second)).unwrap().starts_with(&second) && before.exists());
}

#[test]
fn a_disk_that_is_not_mounted_is_not_taken_for_an_empty_one() {
    let (folder, config, [first, second]) = home();
    let error = |disk: &PathBuf| format!("{:#}", place(&config, Some(disk)).unwrap_err());
    assert!(error(&folder.path().join("typo")).contains("mount or create it"));
    place(&config, Some(&first)).unwrap();
    fs::rename(&first, folder.path().join("unmounted")).unwrap();
    assert!(error(&second).contains("mount its disk"));
    assert!(OsFs.list(&second).unwrap().is_empty());
}

/// Another home beside this one, with a copy of its store.
fn copied(config: &Config, options: &str) -> Config {
    // A file's time of birth is coarse.
    std::thread::sleep(Duration::from_millis(30));
    let copy = Config { data: config.data.with_added_extension("copy"), ..config.clone() };
    assert!(Command::new("cp").arg(options).args([&config.data, &copy.data]).status().unwrap().success());
    copy
}

#[test]
fn b631_a_copy_of_a_store_neither_shares_nor_removes_the_eras_of_the_original() {
    for (setting, has_claim) in [None, Some(0), Some(1)].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (_folder, config, disks) = home();
        let original = place(&config, Some(&disks[0])).unwrap();
        if !has_claim {
            fs::remove_file(config.store_path().join(ERAS).join(owner::FILE)).unwrap();
        }
        let can_tell = has_claim || original.metadata().unwrap().created().is_ok();
        let copy = copied(&config, "-a");
        assert!(copy.check_eras_are_own().is_err());
        assert_ne!(place(&copy, setting.map(|disk| &disks[disk])).unwrap(), original);
        assert!(original.exists());
        assert_eq!(place(&config, Some(&disks[0])).unwrap() == original, can_tell);
    }
}

#[test]
fn b631_a_copy_from_the_middle_of_a_move_leaves_the_folder_that_the_original_went_on_to_fill() {
    let (_folder, config, [disk, _]) = home();
    let copy = copied(&config, "-a");
    let original = place(&config, Some(&disk)).unwrap();
    symlink(fs::read_link(config.store_path().join(ERAS)).unwrap(), copy.store_path().join(NEXT)).unwrap();
    assert!(place(&copy, Some(&disk)).unwrap() != original && original.exists());
}

#[test]
fn a_store_keeps_its_eras_when_it_is_renamed_and_a_copy_takes_them_only_if_they_are_given() {
    let (_folder, config, [disk, _]) = home();
    let original = place(&config, Some(&disk)).unwrap();
    let renamed = Config { data: config.data.with_extension("new"), ..config.clone() };
    fs::rename(&config.data, &renamed.data).unwrap();
    assert_eq!(place(&renamed, Some(&disk)).unwrap(), original);
    let copy = copied(&renamed, "-a");
    fs::write(copy.store_path().join(ERAS).join(owner::FILE), "").unwrap();
    assert_eq!(place(&copy, Some(&disk)).unwrap(), original);
    assert!(renamed.check_eras_are_own().is_err());
}

#[test]
fn eras_that_are_restored_from_a_backup_and_linked_by_hand_are_not_copied_again() {
    let (_folder, config, [disk, _]) = home();
    place(&config, Some(&disk)).unwrap();
    let (backup, restored) = (copied(&config, "-RL"), disk.join(ERAS));
    let eras = backup.store_path().join(ERAS);
    fs::rename(&eras, &restored).and_then(|()| symlink(&restored, &eras)).unwrap();
    let inode = backup.store_path().join(BODY).metadata().unwrap().ino();
    let body = place(&backup, Some(&disk)).unwrap();
    assert!(body.starts_with(&restored) && body.metadata().unwrap().ino() == inode);
}

#[test]
fn b631_a_copy_that_starts_first_and_prunes_takes_nothing_from_eras_that_were_linked_by_hand() {
    let (_folder, config, [disk, _]) = home();
    let (eras, linked) = (config.store_path().join(ERAS), disk.join(ERAS));
    fs::rename(&eras, &linked).and_then(|()| symlink(&linked, &eras)).unwrap();
    let copy = copied(&config, "-a");
    assert!(copy.check_eras_are_own().is_err());
    let body = place(&copy, None).unwrap();
    assert_eq!(body.metadata().unwrap().nlink(), 2, "it takes no room");
    fs::remove_dir_all(body.parent().unwrap()).unwrap();
    assert_eq!(place(&config, Some(&disk)).unwrap(), place(&config, Some(&disk)).unwrap());
}

#[test]
fn b643_a_move_that_fails_leaves_nothing_and_what_an_earlier_one_left_spoils_no_backup() {
    let (_folder, config, [disk, _]) = home();
    let unreadable = config.store_path().join("eras/unreadable");
    symlink("nowhere", &unreadable).unwrap();
    assert!(place(&config, Some(&disk)).is_err());
    assert_eq!([&disk, &config.store_path()].map(|it| OsFs.list(it).unwrap()), [vec![], vec![ERAS]]);

    fs::remove_file(unreadable).unwrap();
    fs::create_dir_all(config.store_path().join(NEXT).join("000000000001")).unwrap();
    assert!(place(&config, Some(&disk)).unwrap().starts_with(&disk));
}

#[test]
fn b760_eras_that_a_disk_was_mounted_over_are_not_called_lost() {
    let (folder, config, [disk, _]) = home();
    let (before, covered) = (place(&config, Some(&disk)).unwrap(), folder.path().join("covered"));
    fs::rename(&disk, &covered).and_then(|()| fs::create_dir(&disk)).unwrap();
    assert!(place(&config, Some(&disk)).unwrap_err().to_string().contains("move that folder onto the disk"));
    let name = OsFs.list(&covered).unwrap().remove(0);
    copy(&covered.join(&name), &disk.join(&name)).unwrap();
    assert_eq!(place(&config, Some(&disk)).unwrap(), before);
}

/// Opening a pipe that nobody writes to hangs, as a dead mount does.
#[test]
fn b253_a_start_gives_up_on_a_disk_that_does_not_answer_and_names_it() {
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("hung");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let error = within(Duration::from_millis(50), pipe, |it| _ = File::open(it)).unwrap_err();
    assert!(error.to_string().contains("hung does not end"), "{error}");
}

/// A file stands for the read-only disk, since not even root can remove that as a folder.
#[test]
fn b775_an_old_folder_that_cannot_be_read_or_removed_holds_up_no_start() {
    let (_folder, config, [disk, old]) = home();
    let (moved, stuck) = (place(&config, Some(&disk)).unwrap(), old.join("tessel-eras-1"));
    symlink(&stuck, config.store_path().join(PREVIOUS)).and_then(|()| fs::write(&stuck, "")).unwrap();
    assert_eq!(place(&config, Some(&disk)).unwrap(), moved);
    assert_eq!(OsFs.list(&config.store_path()).unwrap(), [ERAS]);
}

#[test]
fn known_b760_a_mount_point_that_the_system_does_not_know_of_is_taken() {
    let (_folder, config, [bare, _]) = home();
    assert_eq!(bare.metadata().unwrap().dev(), config.data.metadata().unwrap().dev());
    assert!(place(&config, Some(&bare)).unwrap().starts_with(&bare));
}

#[test]
fn b779_a_copy_whose_link_leads_to_the_whole_disk_does_not_copy_its_own_folder() {
    let (_folder, config, [disk, _]) = home();
    let eras = config.store_path().join(ERAS);
    fs::rename(&eras, &disk).and_then(|()| symlink(&disk, &eras)).unwrap();
    let (original, copy) = (place(&config, Some(&disk)).unwrap(), copied(&config, "-a"));
    assert!(place(&copy, Some(&disk)).unwrap() != original && original.exists());
    assert_eq!(OsFs.list(&copy.store_path().join(ERAS)).unwrap(), ["000000000001", owner::FILE]);
}

#[test]
fn b923_a_move_that_cannot_read_everything_goes_through_and_leaves_the_old_folder() {
    let (_folder, config, [first, second]) = home();
    let old = place(&config, Some(&first)).unwrap();
    move_to(&config.store_path(), &second, |from, to| copy(from, to).map(|_| false)).unwrap();
    assert!(place(&config, Some(&second)).unwrap().starts_with(&second) && old.exists());
    assert_eq!(OsFs.list(&config.store_path()).unwrap(), [ERAS]);
}

#[test]
fn b1058_the_eras_say_which_folder_a_move_has_left_even_after_another_move() {
    let (_folder, config, [first, second]) = home();
    let (store, eras) = (config.store_path(), config.store_path().join(ERAS));
    let old = place(&config, Some(&first)).and_then(|_| Ok(fs::canonicalize(&eras)?)).unwrap();
    move_to(&store, &second, |from, to| copy(from, to).map(|_| false)).unwrap();
    place(&config, Some(&first)).unwrap();
    let notes = OsFs.list(&eras).unwrap().into_iter().filter(|name| name.starts_with(FORMER_ERAS));
    let notes = Vec::from_iter(notes.map(|name| fs::read_to_string(eras.join(name)).unwrap()));
    assert_eq!(notes, [old.to_str().unwrap()]);
}

/// The first page of a process's memory cannot be read, as nothing on a disk that has dropped out can.
#[test]
fn b1058_a_file_that_cannot_be_read_at_all_fails_the_move_and_leaves_the_eras_where_they_were() {
    let (_folder, config, [first, second]) = home();
    let old = place(&config, Some(&first)).unwrap();
    symlink("/proc/self/mem", old.with_file_name("000009")).unwrap();
    assert!(format!("{:#}", place(&config, Some(&second)).unwrap_err()).contains("000009 cannot be read"));
    assert_eq!(place(&config, Some(&first)).unwrap(), old);
}

#[test]
fn b933_a_node_stops_if_the_disk_that_hung_at_its_start_proves_to_be_unmounted() {
    let (folder, config, [disk, _]) = home();
    place(&config, Some(&disk)).unwrap();
    fs::rename(&disk, folder.path().join("unmounted")).unwrap();
    let ((stop, causes), switch) = (mpsc::channel(), Arc::default());
    config.allow_eras_once_checked(&switch, move |cause| stop.send(cause).unwrap()).unwrap();
    assert!(causes.recv().unwrap().contains("mount its disk") && !switch.load(Relaxed));
}

#[test]
fn b953_a_folder_that_holds_the_stores_new_one_is_not_called_unused() {
    let (_folder, config, [disk, other]) = home();
    let (store, eras) = (config.store_path(), config.store_path().join(ERAS));
    fs::rename(&eras, &disk).and_then(|()| symlink(&disk, &eras)).unwrap();
    fs::create_dir(disk.join("lost+found")).unwrap();
    assert!(place(&config, None).unwrap().starts_with(&disk));
    assert!(unused(&disk, &store).contains("only the rest of") && !unused(&other, &store).contains("rest"));
}

/// The first page of a process's memory cannot be read, as a bad sector cannot.
#[test]
fn b768_an_owner_that_cannot_be_read_is_named() {
    let (_folder, config, [disk, _]) = home();
    place(&config, Some(&disk)).unwrap();
    let file = config.store_path().join(ERAS).join(owner::FILE);
    fs::remove_file(&file).and_then(|()| symlink("/proc/self/mem", &file)).unwrap();
    assert!(format!("{:#}", place(&config, Some(&disk)).unwrap_err()).contains("eras/owner (Input/output"));
}

#[test]
fn b1187_a_move_that_cannot_write_to_the_stores_own_disk_names_that() {
    let (_folder, config, [disk, _]) = home();
    let store = config.store_path();
    fs::create_dir(store.join(NEXT)).unwrap();
    let error = move_to(&store, &disk, copy).unwrap_err().to_string();
    assert!(error.contains(store.to_str().unwrap()), "{error}");
}
