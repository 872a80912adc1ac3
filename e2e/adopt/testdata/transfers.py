"""Blocks in many transfers. Each SIGUSR1 lets them go a little further, and SIGUSR2 to the end."""

import ctypes
import itertools
import mmap
import os
import signal
import socket
import struct
import tempfile
import threading
import time
from collections.abc import Callable

libc = ctypes.CDLL(None, use_errno=True)
STEP = 1 << 17
data = os.urandom(1 << 22)
parts = [data[:5], data[5 : STEP + 1], b"", data[STEP + 1 :]]
steps: list[Callable[[], object]] = []
ends: list[Callable[[], object]] = []


def begin(name: str, transfer: Callable[[], bool]) -> threading.Thread:
    def run() -> None:
        os.write(1, f"{name}: {'whole' if transfer() else 'short'}\n".encode())

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def pair() -> tuple[int, int]:
    one, other = socket.socketpair()
    return one.detach(), other.detach()


def sender(name: str, fds: tuple[int, int], send: Callable[[int], int]) -> None:
    got, read = bytearray(), threading.Event()

    def transfer() -> bool:
        count = send(fds[1])
        os.close(fds[1])
        return read.wait() and count == len(data) and got == data

    def end() -> None:
        while more := os.read(fds[0], STEP):
            got.extend(more)
        read.set()

    steps.append(lambda: got.extend(os.read(fds[0], STEP)))
    ends.append(end)
    begin(name, transfer)


def receiver(name: str, receive: Callable[[socket.socket], bytes]) -> None:
    ours, theirs = socket.socketpair()
    left = list(data[:16])

    def give(count: int) -> None:
        ours.sendall(bytes(left[:count]))
        del left[:count]

    give(2)
    steps.append(lambda: give(2))
    ends.append(lambda: give(16))
    begin(name, lambda: receive(theirs) == data[:16])


def scatter(source: socket.socket) -> bytes:
    one, other = bytearray(3), bytearray(13)
    count = source.recvmsg_into([one, other], 0, socket.MSG_WAITALL)[0]
    return bytes(one + other)[:count]


def messages() -> None:
    ours, theirs = socket.socketpair(type=socket.SOCK_DGRAM)
    count = 16
    entries = (ctypes.c_char * 64 * count)()

    unsent = iter(range(count))  # two signals may come as one, so the steps are not counted on

    def give(many: int) -> None:
        for _ in itertools.islice(unsent, many):
            ours.send(b"")

    give(2)
    steps.append(lambda: give(2))
    ends.append(lambda: give(count))
    begin("recvmmsg", lambda: libc.recvmmsg(theirs.fileno(), entries, count, 0, None) == count)


def endless(name: str, read: Callable[[int], int]) -> None:
    over = threading.Event()

    def transfer() -> bool:
        while not over.is_set():
            if read(len(data)) != len(data):
                return False
        return True

    ends.append(over.set)
    begin(name, transfer)


def uring(name: str, request: bytes, *, together: bool = False) -> None:
    def transfer() -> bool:
        params = (ctypes.c_uint * 30)()
        fd = libc.syscall(425, 4, params)
        if fd < 0:
            return True  # this kernel has none
        ring = mmap.mmap(fd, 4096)
        mmap.mmap(fd, 256, offset=0x10000000)[: len(request)] = request
        struct.pack_into("I", ring, params[11], 1)  # the submissions' tail
        if not together:
            libc.syscall(426, fd, 1, 0, 0, None, None)
        result = libc.syscall(426, fd, int(together), 1, 1, None, None)
        (completed,) = struct.unpack_from("I", ring, params[21])
        (outcome,) = struct.unpack_from("i", ring, params[25] + 8)
        return bool(result == int(together) and completed == 1 and outcome > 0)

    begin(name, transfer)


def read_event(name: str, *, together: bool) -> None:
    event, read = os.eventfd(0), 22
    uring(name, struct.pack("BBHiQQI", read, 0, 0, event, 0, ctypes.addressof(sink), 8), together=together)
    ends.append(lambda: os.eventfd_write(event, 1))


signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
signal.signal(signal.SIGURG, lambda *_: None)
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile(buffering=0) as file:
    file.write(data)
    sender("write", os.pipe(), lambda fd: os.write(fd, data))
    sender("writev", os.pipe(), lambda fd: os.writev(fd, parts))
    sender("many", os.pipe(), lambda fd: os.writev(fd, [data[at : at + (1 << 15)] for at in range(0, len(data), 1 << 15)]))
    sender("pwritev2", os.pipe(), lambda fd: os.pwritev(fd, parts, -1))
    messages()
    endless("getrandom", lambda size: len(os.getrandom(size)))
    urandom = os.open("/dev/urandom", os.O_RDONLY)
    endless("urandom", lambda size: len(os.read(urandom, size)))
    sender("send", pair(), lambda fd: libc.send(fd, data, len(data), 0))
    sender("sendmsg", pair(), lambda fd: socket.socket(fileno=os.dup(fd)).sendmsg(parts))
    sender("sendfile", pair(), lambda fd: os.sendfile(fd, file.fileno(), 0, len(data)))
    receiver("recv", lambda source: source.recv(16, socket.MSG_WAITALL))
    receiver("recvmsg", scatter)
    sink, fifo = ctypes.create_string_buffer(8), ctypes.create_string_buffer(f"{folder}/fifo".encode())
    read_event("uring_wait", together=False)
    read_event("uring_submit_and_wait", together=True)
    os.mkfifo(fifo.value)
    uring("uring_worker", struct.pack("BBHiQQ", 18, 16, 0, -100, 0, ctypes.addressof(fifo)))  # OPENAT, ASYNC
    ends.append(lambda: os.open(fifo.value, os.O_RDWR))
    stuck = begin("signalled", lambda: os.write(os.pipe()[1], data) == len(data))
    ends.append(lambda: signal.pthread_kill(stuck.ident or 0, signal.SIGURG))
    time.sleep(0.3)
    os.write(1, b"pid %d\n" % os.getpid())
    while signal.sigwait([signal.SIGUSR1, signal.SIGUSR2]) == signal.SIGUSR1:
        for step in steps:
            step()
    for end in ends:
        end()
    for thread in threading.enumerate()[1:]:
        thread.join()
