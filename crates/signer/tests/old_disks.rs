//! Records in real files that come back old, with mirrors in real memory.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use tempfile::TempDir;
use tessel_protocol::fixture::{Credulous, checkpoint, credulous_chain, finalize, genesis, justify};
use tessel_protocol::{
    Certificate, Chain, Genesis, Hash, Marks, Round, Signature, Time, ValidatorId, Vote, encode,
};
use tessel_signer::{Assurance, FileId, FileMedium, Loss, Medium, MemoryMedium, Seals, SharedMemory, Signer};

const ME: ValidatorId = ValidatorId(0);
const HERE: &str = "data/record";
/// Longer than a tick of the clock by which files are dated.
const TICK: Duration = Duration::from_millis(30);

/// Its disk is a tmpfs too, since that of the machine that runs the test may keep nothing to know a file by.
struct Machine {
    chain: Arc<Chain>,
    folder: TempDir,
}

impl Machine {
    /// It has voted in rounds 1 and 2. The backup is from between them.
    fn with_backup() -> (Self, Vec<u8>) {
        let machine = Self { chain: credulous_chain(1), folder: tempfile::tempdir_in("/dev/shm").unwrap() };
        machine.open(HERE).found().unwrap();
        machine.vote(HERE, 1);
        let backup = fs::read(machine.path(HERE)).unwrap();
        machine.vote(HERE, 2);
        (machine, backup)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn open(&self, name: &str) -> Signer {
        self.open_with("memory", name)
    }

    fn open_with(&self, memory: &str, name: &str) -> Signer {
        self.open_in("", memory, name)
    }

    /// As in a container, which shares nothing but the disk.
    fn open_apart(&self, name: &str) -> Signer {
        self.open_in("apart", "apart", name)
    }

    fn open_in(&self, seals: &str, memory: &str, name: &str) -> Signer {
        let seals = Seals::new(Some(&self.path(seals)), (self.chain.id(), ME));
        let (path, owner) = (self.path(name), (self.chain.id(), ME));
        let medium = Box::new(FileMedium::open(&path).unwrap());
        let memory = Box::new(SharedMemory::open(Some(&self.path(memory)), owner, &path, seals).unwrap());
        Signer::open_mirrored(Arc::clone(&self.chain), ME, Box::new(Credulous), medium, Some(memory)).unwrap()
    }

    fn vote(&self, name: &str, round: u32) {
        let (mut signer, vote) = (self.open(name), justify(round - 1, round, 0));
        let certificate = Certificate { vote, signers: self.chain.only(ME), signature: Signature([0; 96]) };
        signer.see_certificate(&certificate.verify(&self.chain).unwrap());
        signer.sign_proposal(checkpoint(round, 0)).unwrap();
        signer.sign_vote(vote).unwrap();
        signer.sign_vote(finalize(round, 0)).unwrap();
    }

    fn reboot(&self) {
        fs::remove_dir_all(self.path("memory")).unwrap();
    }

    /// Into a new file, as `tar` and `rsync` do it.
    fn restore(&self, name: &str, backup: &[u8]) {
        fs::write(self.path("draft"), backup).unwrap();
        fs::rename(self.path("draft"), self.path(name)).unwrap();
    }
}

fn after(round: u32) -> Option<Marks> {
    Some(Marks::floor(Round(round), Round(round)))
}

#[test]
fn with_no_reboot_an_old_record_is_raised_however_it_comes_back() {
    let (machine, backup) = Machine::with_backup();
    fs::write(machine.path(HERE), &backup).unwrap();
    assert_eq!(machine.open(HERE).marks(), after(2), "over the old file");
    fs::write(machine.path(HERE), &backup).unwrap();
    fs::rename(machine.path("data"), machine.path("renamed")).unwrap();
    assert_eq!(machine.open("renamed/record").marks(), after(2), "and renamed");

    machine.vote("renamed/record", 3);
    fs::create_dir(machine.path("data")).unwrap();
    machine.restore(HERE, &backup);
    assert_eq!(machine.open(HERE).marks(), after(3), "where the mirror is stale");
    machine.restore("elsewhere", &backup);
    assert!(machine.open("elsewhere").sign_vote(justify(2, 3, 0)).is_ok(), "the last votes can be repeated");
    machine.reboot();
    assert_eq!(machine.open(HERE).marks(), after(3), "it was raised for good");
}

#[test]
fn a_record_that_is_founded_again_begins_at_the_mirror() {
    let (machine, backup) = Machine::with_backup();
    fs::remove_file(machine.path(HERE)).unwrap();
    assert_eq!(machine.open(HERE).marks(), None);
    for name in [HERE, "elsewhere"] {
        machine.open(name).found().unwrap();
        assert_eq!(machine.open(name).marks(), after(2));
    }
    machine.reboot();
    machine.restore(HERE, &backup);
    machine.open(HERE).found().unwrap();
    assert_eq!(machine.open(HERE).marks(), None, "a copy stays lost");
}

#[test]
fn after_a_reboot_a_copy_is_lost_until_it_is_vouched_for() {
    let (machine, backup) = Machine::with_backup();
    let history = machine.open(HERE).export().unwrap();
    machine.reboot();
    machine.restore(HERE, &backup);
    for life in 0..4 {
        let signer = machine.open(HERE);
        assert_eq!((signer.marks(), signer.loss()), (None, Some(Loss::Copied)));
        assert!(signer.export().is_err() && signer.mirrored().is_none());
        match life {
            0 => machine.restore(HERE, &backup),
            1 => machine.reboot(),
            _ => {}
        }
    }
    machine.open(HERE).import(&history).unwrap();
    machine.reboot();
    assert_eq!(machine.open(HERE).marks(), after(2));
}

#[test]
fn a_mirror_does_not_vouch_for_a_copy_that_has_been_further_elsewhere() {
    let ((here, _), (there, _)) = (Machine::with_backup(), Machine::with_backup());
    there.vote(HERE, 3);
    here.restore(HERE, &fs::read(there.path(HERE)).unwrap());
    assert_eq!(here.open(HERE).loss(), Some(Loss::Copied));
}

#[test]
fn a_reboot_a_rename_a_link_or_a_new_mode_is_no_copy() {
    let (machine, _) = Machine::with_backup();
    machine.reboot();
    fs::set_permissions(machine.path(HERE), PermissionsExt::from_mode(0o640)).unwrap();
    fs::hard_link(machine.path(HERE), machine.path("link")).unwrap();
    fs::rename(machine.path("data"), machine.path("renamed")).unwrap();
    for name in ["renamed/record", "link"] {
        assert_eq!(machine.open(name).marks(), after(2));
    }
}

#[test]
fn only_a_start_that_has_made_sure_leaves_a_floor_and_only_until_the_reboot() {
    let (machine, _) = Machine::with_backup();
    assert_eq!(machine.open(HERE).mirrored(), None);
    machine.open(HERE).mirror_floor(after(9).unwrap()).unwrap();
    assert_eq!(machine.open(HERE).mirrored(), after(9));
    machine.reboot();
    assert_eq!(machine.open(HERE).mirrored(), None);
}

#[test]
fn an_export_gives_up_the_record_and_its_backups_and_carries_the_skip_vote() {
    let (machine, backup) = Machine::with_backup();
    machine.open(HERE).note_skip(Round(20)).unwrap();
    machine.open(HERE).hand_over().unwrap();
    fs::write(machine.path(HERE), backup).unwrap();
    assert_eq!(machine.open(HERE).marks(), None);
    machine.reboot();
    assert_eq!(machine.open(HERE).loss(), Some(Loss::Exported));
    let history = machine.open(HERE).export().unwrap();
    for name in ["new", HERE] {
        machine.open(name).import(&history).unwrap();
        let signer = machine.open(name);
        assert_eq!((signer.marks(), signer.skipped()), (after(2), Round(20)));
    }
}

#[test]
fn a_home_that_is_used_again_is_raised_to_what_another_has_signed_since() {
    let (machine, backup) = Machine::with_backup();
    let old_history = machine.open(HERE).export().unwrap();
    machine.restore("second", &backup);
    machine.vote("second", 3);
    assert_eq!(machine.open(HERE).marks(), after(3));
    machine.open("third").import(&old_history).unwrap();
    assert_eq!(machine.open("third").marks(), after(3));
}

#[test]
fn a_copy_that_was_tried_does_not_cost_the_true_record() {
    let (machine, backup) = Machine::with_backup();
    machine.reboot();
    let try_once = |copy: &[u8]| {
        fs::rename(machine.path(HERE), machine.path("aside")).unwrap();
        machine.restore(HERE, copy);
        assert_eq!(machine.open(HERE).loss(), Some(Loss::Copied));
        fs::rename(machine.path("aside"), machine.path(HERE)).unwrap();
        machine.open(HERE).marks()
    };
    assert_eq!(try_once(&backup), after(2));
    let (there, _) = Machine::with_backup();
    there.vote(HERE, 3);
    assert_eq!(try_once(&fs::read(there.path(HERE)).unwrap()), None, "unless it shows that the key went on");
}

/// The guide has root import the history, and root has mirrors of its own.
#[test]
fn a_validator_moves_back_to_a_machine_that_remembers_its_export() {
    let ((here, _), (there, _)) = (Machine::with_backup(), Machine::with_backup());
    let move_back = || {
        here.open(HERE).hand_over().unwrap();
        fs::remove_file(here.path(HERE)).unwrap();
        here.open_with("root", HERE).import(&there.open(HERE).export().unwrap()).unwrap();
        here.open(HERE).marks()
    };
    assert_eq!(move_back(), None, "this might be the exported record itself, from before the export");
    there.vote(HERE, 3);
    assert_eq!(move_back(), after(3));
}

#[test]
fn a_copy_is_adopted_only_if_it_is_unused_and_the_clock_is_between_its_founding_and_the_start() {
    let start = Time(1 << 52);
    let chain = Chain::with_scheme(Genesis { start, ..genesis(1) }, Box::new(Credulous)).unwrap();
    let machine = Machine { chain: chain.into(), folder: tempfile::tempdir_in("/dev/shm").unwrap() };
    machine.open(HERE).found().unwrap();
    let unused = fs::read(machine.path(HERE)).unwrap();
    let keeps_births = fs::metadata(machine.path(HERE)).unwrap().created().is_ok();
    machine.vote(HERE, 1);
    let used = fs::read(machine.path(HERE)).unwrap();
    let undated = version_4_of(&machine.chain, Marks::default(), None);
    for (name, copy, now, is_adopted) in [
        ("in time", &unused, start - 1, true),
        ("late", &unused, start, false),
        ("before its founding", &unused, Time(1), false),
        ("undated", &undated, start - 1, true),
        ("undated, by a clock that was reset", &undated, Time(1), !keeps_births),
        ("used", &used, start - 1, false),
    ] {
        machine.reboot();
        machine.restore(name, copy);
        fs::File::open(machine.path(name)).unwrap().set_modified(UNIX_EPOCH).unwrap();
        machine.open(name).adopt_unused_copy(now).unwrap();
        assert_eq!(machine.open(name).marks().is_some(), is_adopted, "{name}");
    }
}

/// A machine whose mirror has a floor, and a backup of the record as that mirror last saw it.
fn with_floor() -> (Machine, Vec<u8>) {
    let (machine, _) = Machine::with_backup();
    machine.open(HERE).mirror_floor(after(2).unwrap()).unwrap();
    let backup = fs::read(machine.path(HERE)).unwrap();
    (machine, backup)
}

#[test]
fn a_mirror_that_has_missed_a_run_vouches_for_no_copy() {
    let (machine, backup) = with_floor();
    machine.restore("second", &backup);
    assert_eq!(machine.open("second").marks(), after(2));
    machine.open_with("root", HERE).raise(after(3).unwrap()).unwrap();
    // Nor does the run that finds this out lend its seal to the mirror of another place.
    for name in [HERE, "second", HERE] {
        machine.restore(name, &backup);
        assert_eq!(machine.open(name).loss(), Some(Loss::Copied), "{name}");
    }
}

#[test]
fn a_mirror_that_has_missed_a_run_has_no_floor_though_its_file_is_untouched() {
    let (machine, _) = with_floor();
    machine.open_with("root", "second").raise(after(3).unwrap()).unwrap();
    for _ in 0..2 {
        let signer = machine.open(HERE);
        assert_eq!((signer.marks(), signer.mirrored()), (after(2), None));
    }
}

#[test]
fn a_backup_that_is_written_over_the_file_after_a_missed_run_is_lost() {
    for is_restored in [false, true] {
        let (machine, backup) = with_floor();
        std::thread::sleep(TICK);
        machine.open_with("root", HERE).raise(after(3).unwrap()).unwrap();
        if is_restored {
            fs::write(machine.path(HERE), backup).unwrap();
        }
        assert_eq!(machine.open(HERE).marks(), after(3).filter(|_| !is_restored));
    }
}

#[test]
fn a_new_mode_is_no_copy_in_a_new_container_either() {
    let (machine, _) = with_floor();
    std::thread::sleep(TICK);
    fs::set_permissions(machine.path(HERE), PermissionsExt::from_mode(0o640)).unwrap();
    assert_eq!(machine.open_in("apart", "memory", HERE).marks(), after(2));
}

#[test]
fn a_record_that_anything_else_has_written_to_has_no_floor_though_the_seal_is_whole() {
    let (machine, backup) = with_floor();
    std::thread::sleep(TICK);
    machine.open_apart(HERE).raise(after(3).unwrap()).unwrap();
    fs::write(machine.path(HERE), backup).unwrap();
    assert_eq!(machine.open(HERE).mirrored(), None);
}

#[test]
fn b01_a_copy_is_unsure_after_a_run_that_could_not_reach_the_seal() {
    let (machine, backup) = with_floor();
    machine.open_apart(HERE).raise(after(3).unwrap()).unwrap();
    machine.restore(HERE, &backup);
    let signer = machine.open(HERE);
    assert_eq!((signer.marks(), signer.mirrored(), signer.assurance()), (after(2), None, Assurance::Unsure));
}

#[test]
fn a_founder_is_sure_until_a_reboot_a_restore_a_loss_or_an_import() {
    let ends: [fn(&Machine, &[u8]); 5] = [
        |machine, _| machine.reboot(),
        |machine, backup| machine.restore(HERE, backup),
        |machine, backup| fs::write(machine.path(HERE), backup).unwrap(),
        |machine, _| {
            let mut signer = machine.open(HERE);
            signer.give_up_record(&finalize(3, 0)).and_then(|()| signer.raise(after(3).unwrap())).unwrap()
        },
        |machine, _| {
            let mut signer = machine.open(HERE);
            signer.import(&signer.export().unwrap()).unwrap();
        },
    ];
    for (number, end) in ends.into_iter().enumerate() {
        let (machine, backup) = Machine::with_backup();
        assert_eq!(machine.open(HERE).assurance(), Assurance::Sure);
        std::thread::sleep(TICK);
        end(&machine, &backup);
        machine.open(HERE).found().unwrap();
        assert_eq!(machine.open(HERE).assurance(), Assurance::Unsure, "case {number}");
        machine.open(HERE).vouch(Assurance::Sure).unwrap();
        assert_eq!(machine.open(HERE).assurance(), Assurance::Sure, "case {number}");
    }
}

#[test]
fn b854_a_founder_that_first_starts_long_after_the_genesis_is_unsure_unless_vouched_for() {
    let machine = Machine { chain: credulous_chain(1), folder: tempfile::tempdir_in("/dev/shm").unwrap() };
    let start_after = |ms| {
        machine
            .open(HERE)
            .doubt_a_late_founder(machine.chain.genesis().start + Duration::from_millis(ms))
            .unwrap();
        machine.open(HERE).assurance()
    };
    machine.open(HERE).found().unwrap();
    assert_eq!([60_000, 60_001, 0].map(start_after), [Assurance::Sure, Assurance::Unsure, Assurance::Unsure]);
    machine.open(HERE).vouch(Assurance::Sure).unwrap();
    assert_eq!(start_after(3_600_000), Assurance::Sure);
}

#[test]
fn b858_a_standing_word_vouches_for_no_founder_that_first_starts_long_after_the_genesis() {
    let machine = Machine { chain: credulous_chain(1), folder: tempfile::tempdir_in("/dev/shm").unwrap() };
    let start_after = |ms| {
        let (mut signer, now) =
            (machine.open(HERE), machine.chain.genesis().start + Duration::from_millis(ms));
        signer.doubt_a_late_founder(now).unwrap();
        signer.takes_standing_word(now)
    };
    machine.open(HERE).found().unwrap();
    assert_eq!([60_001, 60_000].map(start_after), [false, true]);
}

/// Its process ends once an entry has reached the file, and before the mirror has noted that.
struct KilledInWrite(FileMedium, bool);

impl Medium for KilledInWrite {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        self.0.read()
    }
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1 = true;
        self.0.write_at(offset, bytes)
    }
    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
    fn id(&self) -> io::Result<FileId> {
        self.0.id()
    }
    fn changed(&self) -> io::Result<(i64, i64)> {
        if self.1 { Err(io::ErrorKind::Interrupted.into()) } else { self.0.changed() }
    }
}

#[test]
fn a_kill_in_the_middle_of_a_write_leaves_it_sure() {
    let (machine, _) = Machine::with_backup();
    for _ in 0..2 {
        std::thread::sleep(TICK);
        let (path, owner) = (machine.path(HERE), (machine.chain.id(), ME));
        let medium = Box::new(KilledInWrite(FileMedium::open(&path).unwrap(), false));
        let seals = Seals::new(Some(&machine.path("")), owner);
        let memory =
            Box::new(SharedMemory::open(Some(&machine.path("memory")), owner, &path, seals).unwrap());
        assert!(
            Signer::open_mirrored(Arc::clone(&machine.chain), ME, Box::new(Credulous), medium, Some(memory))
                .is_err()
        );
    }
    assert_eq!(machine.open(HERE).assurance(), Assurance::Sure);
}

#[test]
fn a_resumer_becomes_sure_at_its_floors_round_and_its_record_then_covers_that_floor() {
    let (machine, _) = Machine::with_backup();
    let floor = Marks { proposal: Round(14), ..after(5).unwrap() };
    machine.reboot();
    assert_eq!(machine.open(HERE).note_held(Round(99)).unwrap(), None, "it has not resumed");
    machine.open(HERE).mirror_floor(floor).unwrap();
    assert_eq!(machine.open(HERE).note_held(Round(13)).unwrap(), None);
    assert_eq!(machine.open(HERE).note_held(Round(14)).unwrap(), Some(floor));
    assert_eq!(machine.open(HERE).assurance(), Assurance::Sure);
    machine.reboot();
    let signer = machine.open(HERE);
    assert_eq!((signer.marks(), signer.kept()), (Some(floor), Round(14)));
}

/// Its last vote finalized round 7.
fn version_4(chain: &Chain) -> Vec<u8> {
    version_4_of(chain, after(7).unwrap(), Some(finalize(7, 0)))
}

fn version_4_of(chain: &Chain, marks: Marks, last: Option<Vote>) -> Vec<u8> {
    let mut file = vec![0; 4 * 4096];
    for number in [1u64, 2] {
        let mut content = encode(&(4u32, number, chain.id(), ME, marks, [None, last]));
        content.resize(272, 0);
        let stamp = &Hash::of("tessel/record-stamp", &number).0[..8];
        let cell = [stamp, &content, &Hash::of("tessel/record", &content).0, stamp].concat();
        file[number as usize % 2 * 4096..][..cell.len()].copy_from_slice(&cell);
    }
    file
}

#[test]
fn a_record_of_version_4_is_read() {
    let (chain, medium) = (credulous_chain(1), MemoryMedium::default());
    *medium.bytes() = version_4(&chain);
    assert_eq!(Signer::open(chain, ME, Box::new(Credulous), Box::new(medium)).unwrap().marks(), after(7));
}

#[test]
fn a_backup_from_before_the_upgrade_is_known_by_its_times() {
    let ((machine, _), minute) = (Machine::with_backup(), Duration::from_secs(60));
    let Ok(born) = fs::metadata(machine.path(HERE)).unwrap().created() else {
        return println!("this kernel's tmpfs keeps no time of birth");
    };
    // The original, a copy that has kept its time of change, and one that has not.
    for (modified, marks) in [(born + minute, after(7)), (born - minute, None), (born, None)] {
        // B71: a backup from just after an import holds no vote.
        for last in [Some(finalize(7, 0)), None] {
            machine.reboot();
            fs::write(machine.path(HERE), version_4_of(&machine.chain, after(7).unwrap(), last)).unwrap();
            fs::File::open(machine.path(HERE)).unwrap().set_modified(modified).unwrap();
            assert_eq!(machine.open(HERE).marks(), marks);
        }
    }
}
