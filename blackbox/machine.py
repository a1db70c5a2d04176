"""Each node's home stands for a machine, with a disk that can come back old and a memory that a reboot empties."""

import hashlib
import os
import shutil
import subprocess
from pathlib import Path

# How an old disk comes back: with no reboot, after one into new files, or after one as an exact image.
FORMS = "no_reboot", "files", "image"
RECORD = "data/signing-record"


def memory(home):
    """The folder for the mirror of the signing record, and for its seal."""
    return Path("/dev/shm", "tessel-blackbox-" + hashlib.sha256(bytes(Path(home).resolve())).hexdigest()[:24])


def environment(home):
    return os.environ | dict.fromkeys(["TESSEL_MIRROR_DIR", "TESSEL_SEAL_DIR"], str(memory(home)))


def environment_for(arguments):
    """That of the machine whose home a command names."""
    return environment(arguments[arguments.index("--home") + 1]) if "--home" in arguments else None


def reboot(home):
    shutil.rmtree(memory(home), ignore_errors=True)


def copy_memory(home, twin):
    """With this and the disk, a twin signs. With the disk alone it counts its record as lost."""
    if memory(home).exists():
        shutil.copytree(memory(home), memory(twin), dirs_exist_ok=True)


def back_up(home):
    """An exact image has the record in the very file that it was in. A second name keeps that file for it."""
    shutil.rmtree(home / "backup", ignore_errors=True)
    subprocess.run(["cp", "-a", home / "data", home / "backup"], check=True)
    (home / "inode").unlink(missing_ok=True)
    if (home / RECORD).exists():
        os.link(home / RECORD, home / "inode")


def restore(home, form="image", part=""):
    assert form in FORMS
    shutil.rmtree(home / "data" / part, ignore_errors=True)
    (home / "data").mkdir(exist_ok=True, mode=0o700)
    if (home / "backup" / part).exists():
        subprocess.run(["cp", "-aT", home / "backup" / part, home / "data" / part], check=True)
    if form == "image" and not part and (home / "inode").exists():
        (home / "inode").write_bytes((home / RECORD).read_bytes())
        (home / RECORD).unlink()
        os.link(home / "inode", home / RECORD)
    if form != "no_reboot":
        reboot(home)
