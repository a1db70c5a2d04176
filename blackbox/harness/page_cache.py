"""Power cuts and failed syncs, by faults/page_cache.c."""

import os
import struct
from collections import defaultdict

import machine

PAGE = 4096
ENTRY, CONTROL = struct.Struct("4q"), struct.Struct("3i")
WRITTEN, SYNCED, FAILED = range(3)


class PageCache:
    """What a node has written, and its disk does not have. It applies from the node's next start.

    As in Linux, a page whose sync has failed can still be read, and is not written again unless it is changed again.
    Only the contents of files are taken back: a new name, or a new length, always lasts."""

    def __init__(self, net, name):
        self.net, self.name, self.home = net, name, net.nodes[name].home
        library = net.library("page_cache")
        self.log, self.control = self.home / "cache-log", self.home / "cache-control"
        self.control.write_bytes(bytes(CONTROL.size))
        net.nodes[name].extra = {"LD_PRELOAD": library, "CACHE_LOG": self.log, "CACHE_CONTROL": self.control}

    def set(self, sync_ms=0, error=0, least_bytes=0):
        self.net.note("fault", action="slow_disk" if sync_ms else "quick_disk", node=self.name, delay_ms=sync_ms)
        with open(self.control, "r+b") as file:
            file.write(CONTROL.pack(sync_ms, error, least_bytes))

    def unwritten(self):
        """By file and page, what each write replaced that is not on the disk."""
        log, at = self.log.read_bytes(), 0
        dirty, failed = (defaultdict(lambda: defaultdict(list)) for _ in range(2))
        while at + ENTRY.size <= len(log):
            kind, inode, offset, length = ENTRY.unpack_from(log, at)
            old, at = log[at + ENTRY.size : at + ENTRY.size + length], at + ENTRY.size + length
            if kind != WRITTEN:
                pages = dirty.pop(inode, {})
                failed[inode] |= pages if kind == FAILED else {}
            while old:
                page, room = offset // PAGE, PAGE - offset % PAGE
                dirty[inode][page] += [*failed[inode].pop(page, []), (offset, old[:room])]
                offset, old = offset + room, old[room:]
        return failed, dirty

    def unsynced_pages(self, part: str) -> int:
        _, dirty = self.unwritten()
        return sum(len(dirty[path.stat().st_ino]) for path in (self.home / part).iterdir())

    def reboot(self, is_lost, part="data"):
        """The node is down. It loses the pages whose sync failed, and those of the unsynced that `is_lost` picks."""
        (failed, dirty), count = self.unwritten(), 0
        for path in (path for path in (self.home / part).rglob("*") if path.is_file()):
            inode, size = path.stat().st_ino, path.stat().st_size
            pages = [*failed[inode].values(), *(page for page in dirty[inode].values() if is_lost())]
            count += len(pages)
            with open(path, "r+b") as file:
                for offset, old in (write for page in pages for write in reversed(page)):
                    os.pwrite(file.fileno(), old[: max(0, size - offset)], offset)
        self.log.unlink()
        machine.reboot(self.home)
        self.set()
        self.net.note("fault", action="lose_cache", node=self.name, pages=count)
        return count
