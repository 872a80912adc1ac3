"""Reads many clocks before and after SIGUSR1, and says which kept pace with the usual one."""

import ctypes
import os
import signal
import struct
import time
from collections.abc import Callable
from pathlib import Path

libc = ctypes.CDLL(None)
libc.syscall.restype = ctypes.c_long
words = (ctypes.c_long * 64)()


def peek(layout: str, address: int) -> tuple[int, ...]:
    return struct.unpack(layout, ctypes.string_at(address, struct.calcsize(layout)))


def in_vdso(base: int) -> Callable[[], object]:
    """Finds clock_gettime as a runtime with no libc would."""
    segment = base + peek("Q", base + 32)[0]
    while peek("I", segment)[0] != 2:  # PT_DYNAMIC
        segment += 56
    entry, tags = base + peek("Q", segment + 8)[0], {}
    while (pair := peek("QQ", entry))[0]:
        tags[pair[0]], entry = base + pair[1], entry + 16
    symbol, names = tags[6], tags[5]
    while ctypes.string_at(names + peek("I", symbol)[0]) != b"__vdso_clock_gettime":
        symbol += 24
    call = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p)
    function = call((base + peek("Q", symbol + 8)[0]) % 2**64)
    return lambda: function(0, words)


def word(index: int, call: Callable[[], object]) -> Callable[[], float]:
    def read() -> float:
        ctypes.memset(words, 0, ctypes.sizeof(words))
        call()
        return float(words[index])

    return read


auxv = dict(struct.iter_unpack("QQ", Path("/proc/self/auxv").read_bytes()))
maps = Path("/proc/self/maps").read_text().splitlines()
mapped = next(line for line in maps if line.endswith("[vdso]"))
clocks: dict[str, Callable[[], float]] = {
    "auxv": word(0, in_vdso(auxv[33])),
    "maps": word(0, in_vdso(int(mapped.split("-")[0], 16))),
    "ntp_gettime": word(0, lambda: libc.ntp_gettime(words)),
    "clock_adjtime": word(9, lambda: libc.clock_adjtime(0, words)),
    "times": lambda: os.times().elapsed,
    "sysinfo": word(0, lambda: libc.sysinfo(words)),
    "clock_gettime": word(0, lambda: libc.syscall(228, 1, words)),
    "gettimeofday": word(0, lambda: libc.syscall(96, words, None)),
    "time": lambda: float(libc.syscall(201, None)),
    "uptime_file": lambda: float(Path("/proc/uptime").read_text().split()[0]),
}
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
leads = {name: read() - time.time() for name, read in clocks.items()}
print("pid", os.getpid())
signal.sigwait([signal.SIGUSR1])
for name, read in clocks.items():
    gained = read() - time.time() - leads[name]
    print(f"{name}:", "agrees" if abs(gained) < 1.5 else "differs")
