"""Installs a filter that kills at the calls in its arguments. After SIGUSR1 it awaits alarms, and runs a program."""

import ctypes
import os
import select
import signal
import struct
import sys
import time

NUMBERS = {
    "sched_yield": 24,
    "madvise": 28,
    "getitimer": 36,
    "setitimer": 38,
    "getpid": 39,
    "socket": 41,
    "recvmsg": 47,
    "socketpair": 53,
    "clone": 56,
    "exit": 60,
    "sigaltstack": 131,
    "prctl": 157,
    "mount": 165,
    "reboot": 169,
    "restart_syscall": 219,
    "clock_gettime": 228,
    "keyctl": 250,
    "clone3": 435,
    "pidfd_getfd": 438,
}
LOAD, EQUAL, ANY_BITS, RETURN = 0x20, 0x15, 0x45, 0x06
KILL, ALLOW = (RETURN, 0, 0, 0x80000000), (RETURN, 0, 0, 0x7FFF0000)

rules = []
for name in sys.argv[1:]:
    if name == "shared_mmap":
        rules += [(LOAD, 0, 0, 0), (EQUAL, 0, 3, 9), (LOAD, 0, 0, 40), (ANY_BITS, 0, 1, 1), KILL]
    else:
        rules += [(LOAD, 0, 0, 0), (EQUAL, 0, 1, NUMBERS[name]), KILL]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in [*rules, ALLOW]))
program = struct.pack("HP", len(rules) + 1, ctypes.addressof(code))
libc, pid = ctypes.CDLL(None), os.getpid()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGALRM])
signal.alarm(1)  # one timer comes before the filter, which is for all threads, and one after
if libc.prctl(38, 1, 0, 0, 0) or libc.syscall(317, 1, 1, program):  # no new privileges; seccomp
    sys.exit("no filter")

print("pid", pid)
while signal.SIGUSR1 not in signal.sigpending():  # waits of three kinds for a pause to meet
    select.poll().poll(200)
    select.epoll().poll(0.001)
    time.sleep(0.001)
signal.sigwait([signal.SIGALRM])
signal.alarm(1)
signal.sigwait([signal.SIGALRM])
print("alarm: rang")

# A new file has the real time.
CHILD = """import os, signal, time
lag = os.fstat(os.memfd_create("now")).st_mtime - time.time()
print("child:", "fleet time" if lag > 0.5 else "real time", flush=True)
signal.pause()"""
os.execve(sys.executable, [sys.executable, "-Sc", CHILD], {"LC_ALL": "C"})
