"""Runs each kind of wait in a process of its own, straight through libc.

Each prints "start NAME PID", waits for argv[1] milliseconds, and prints
"done NAME NANOSECONDS". A failed check prints "failed NAME ...".
"""
import ctypes as c, errno, os, select, signal, sys, threading, time

MS = int(sys.argv[1])
NS = MS * 10**6
REALTIME, MONOTONIC, BOOTTIME, ABSTIME = 0, 1, 7, 1
libc = c.CDLL(None, use_errno=True)
waits = []
wait = waits.append


def ts(ns, unit=1): return (c.c_long * 2)(ns // 10**9, ns % 10**9 // unit)
def at(clock): return ts(time.clock_gettime_ns(clock) + NS + 1)
def spec(value, interval=0): return (c.c_long * 4)(*ts(interval), *value)
def buffer(): return (c.c_long * 16)()
def ticks(fd): return int.from_bytes(os.read(fd, 8), "little")


def expect(result, want, error=None):
    assert result == want, result
    assert error is None or c.get_errno() == error, c.get_errno()


def alarm_signal():
    signal.sigwait([signal.SIGALRM])


def posix_timer(clock):
    timer = c.c_void_p()
    expect(libc.timer_create(clock, None, c.byref(timer)), 0)
    return timer


@wait
def python_sleep(): time.sleep(MS / 1000)
@wait
def python_event(): assert not threading.Event().wait(MS / 1000)
@wait
def python_epoll(): assert not select.epoll().poll(MS / 1000)
@wait
def python_sigtimedwait(): assert not signal.sigtimedwait([signal.SIGALRM], MS / 1000)
@wait
def nanosleep(): expect(libc.nanosleep(ts(NS), None), 0)
@wait
def raw_nanosleep(): expect(libc.syscall(35, ts(NS), None), 0)
@wait
def sleep_until_date(): expect(libc.clock_nanosleep(REALTIME, ABSTIME, at(REALTIME), None), 0)
@wait
def sleep_until_boottime(): expect(libc.clock_nanosleep(BOOTTIME, ABSTIME, at(BOOTTIME), None), 0)
@wait
def poll(): expect(libc.poll(None, 0, MS), 0)
@wait
def epoll(): expect(libc.epoll_wait(libc.epoll_create(1), buffer(), 1, MS), 0)
@wait
def sigtimedwait(): expect(libc.sigtimedwait(buffer(), None, ts(NS)), -1, errno.EAGAIN)
@wait
def ppoll(): expect(libc.ppoll(None, 0, ts(NS), None), 0)
@wait
def futex(): expect(libc.syscall(202, buffer(), 0, 0, ts(NS)), -1, errno.ETIMEDOUT)
@wait
def semaphore(): expect(libc.sem_timedwait(buffer(), at(REALTIME)), -1, errno.ETIMEDOUT)
@wait
def condition(): expect(libc.pthread_cond_timedwait(buffer(), buffer(), at(REALTIME)), errno.ETIMEDOUT)


@wait
def futex_wait():
    if libc.syscall(455, buffer(), c.c_long(0), c.c_long(2**32 - 1), 130, at(MONOTONIC), MONOTONIC) and c.get_errno() == errno.ENOSYS:
        time.sleep(MS / 1000)


@wait
def io_pgetevents():
    context = c.c_long()
    if libc.syscall(206, 1, c.byref(context)):
        return time.sleep(MS / 1000)  # this kernel has none
    expect(libc.syscall(333, context, c.c_long(1), c.c_long(1), buffer(), ts(NS), None), 0)


@wait
def select_counts_down():
    left = ts(NS, 1000)
    expect(libc.syscall(23, 0, None, None, None, left), 0)
    expect(list(left), [0, 0])


@wait
def select_keeps_its_sets():
    # On a slow clock, the kernel times out before the descriptor is ready.
    r, w = os.pipe()
    threading.Timer(MS / 1000, os.write, (w, b"x")).start()
    expect(select.select([r], [], [], MS / 1000 * 3)[0], [r])


@wait
def interrupted_sleep():
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    left, began = ts(0), time.monotonic_ns()
    signal.setitimer(signal.ITIMER_REAL, MS / 1000, 1)
    expect(libc.nanosleep(ts(100 * 10**9), left), -1, errno.EINTR)
    assert 100 * 10**9 - (time.monotonic_ns() - began) <= left[0] * 10**9 + left[1] < 100 * 10**9, list(left)


def interrupt_epoll():
    signal.signal(signal.SIGALRM, lambda *_: None)  # Python asks for SA_ONSTACK
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    began = time.monotonic_ns()
    signal.setitimer(signal.ITIMER_REAL, MS / 1000, 1)
    while time.monotonic_ns() - began < NS:
        expect(libc.epoll_wait(libc.epoll_create(1), buffer(), 1, 100_000), -1, errno.EINTR)


@wait
def interrupted_epoll(): interrupt_epoll()


@wait
def interrupted_epoll_on_another_stack():
    stack = c.create_string_buffer(1 << 17)
    expect(libc.sigaltstack((c.c_long * 3)(c.addressof(stack), 0, len(stack)), None), 0)
    interrupt_epoll()
    expect(libc.sigaltstack((c.c_long * 3)(0, 2, 0), None), 0)


@wait
def epoll_with_a_signal_stack():
    stack = c.create_string_buffer(1 << 17)
    expect(libc.sigaltstack((c.c_long * 3)(c.addressof(stack), 0, len(stack)), None), 0)
    expect(libc.epoll_wait(libc.epoll_create(1), buffer(), 1, MS), 0)
    expect(libc.sigaltstack((c.c_long * 3)(0, 2, 0), None), 0)


@wait
def timerfd_outlives_its_descriptor_and_its_process():
    fd, left = libc.timerfd_create(MONOTONIC, 0), libc.timerfd_create(MONOTONIC, 0)
    expect(libc.timerfd_settime(fd, 0, spec(ts(NS // 2)), None), 0)
    copy = os.dup(fd)
    os.close(fd)
    if os.fork() == 0:
        os._exit(libc.timerfd_settime(left, 0, spec(ts(NS // 2)), None))
    time.sleep(MS / 1000)
    expect((ticks(copy), ticks(left)), (1, 1))


@wait
def vdso_outlives_munmap():
    start, end = (int(at, 16) for line in open("/proc/self/maps") if "[vdso]" in line for at in line.split()[0].split("-"))
    expect(libc.syscall(11, c.c_ulong(start), c.c_ulong(end - start)), 0)
    time.sleep(MS / 1000)


@wait
def itimer():
    signal.setitimer(signal.ITIMER_REAL, 50, 7)
    left, interval = signal.getitimer(signal.ITIMER_REAL)
    assert 0 < left <= 50 and interval == 7, (left, interval)
    assert 0 < signal.alarm(0) <= 50
    expect(signal.getitimer(signal.ITIMER_REAL), (0, 0))
    signal.setitimer(signal.ITIMER_REAL, MS / 1000)
    alarm_signal()


@wait
def posix_relative():
    expect(libc.timer_settime(posix_timer(MONOTONIC), 0, spec(ts(NS)), None), 0)
    alarm_signal()


@wait
def posix_absolute():
    deleted = posix_timer(MONOTONIC)
    expect(libc.timer_settime(deleted, 0, spec(ts(NS // 2)), None), 0)
    expect(libc.timer_delete(deleted), 0)
    expect(libc.timer_settime(posix_timer(REALTIME), ABSTIME, spec(at(REALTIME)), None), 0)
    alarm_signal()


@wait
def timerfd_absolute():
    fd = libc.timerfd_create(REALTIME, 0)
    expect(libc.timerfd_settime(fd, ABSTIME, spec(at(REALTIME)), None), 0)
    expect(ticks(fd), 1)


@wait
def timerfd_counts_unread_ticks():
    fd, began = libc.timerfd_create(MONOTONIC, 0), time.monotonic_ns()
    expect(libc.timerfd_settime(fd, 0, spec(ts(NS // 10), NS // 10), None), 0)
    time.sleep(MS / 1000)
    count, reads = 0, 0
    while count < 10:
        count, reads = count + ticks(fd), reads + 1
    assert reads < 10 and count <= (time.monotonic_ns() - began) // (NS // 10), (count, reads)


@wait
def timerfd_closed_and_reused():
    fd = libc.timerfd_create(MONOTONIC, 0)
    expect(libc.timerfd_settime(fd, 0, spec(ts(NS // 2)), None), 0)
    os.close(fd)
    expect(libc.timerfd_create(MONOTONIC, 0), fd)
    expect(select.select([fd], [], [], MS / 1000)[0], [])


@wait
def fork_forgets_timers():
    signal.alarm(100)
    if os.fork() == 0:
        inherited = signal.alarm(0)
        signal.setitimer(signal.ITIMER_REAL, MS / 1000)
        alarm_signal()
        os._exit(inherited)
    expect(os.wait()[1], 0)


@wait
def keeper_ends_and_drops_privileges():
    def users():
        found = []
        for thread in os.listdir("/proc/self/task"):
            try:
                found += [line.split()[1] for line in open(f"/proc/self/task/{thread}/status") if line.startswith("Uid")]
            except OSError:
                pass
        return found
    signal.alarm(100)
    os.setuid(os.getuid() or 65534)
    while users() != [str(os.getuid())] * 2:
        time.sleep(0.01)
    signal.setitimer(signal.ITIMER_REAL, MS / 1000)
    alarm_signal()
    while len(users()) > 1:
        time.sleep(0.01)


@wait
def cancelled_thread():
    thread, result = c.c_ulong(), c.c_long()
    expect(libc.pthread_create(c.byref(thread), None, libc.sleep, 1000), 0)
    time.sleep(MS / 1000)
    expect(libc.pthread_cancel(thread), 0)
    expect(libc.pthread_join(thread, c.byref(result)), 0)
    expect(result.value, -1)


@wait
def errors_are_the_kernels():
    expect(libc.nanosleep((c.c_long * 2)(0, 10**9), None), -1, errno.EINVAL)
    expect(libc.timerfd_settime(999, 0, spec(ts(1)), None), -1, errno.EBADF)
    expect(libc.timerfd_settime(1, 0, spec(ts(1)), None), -1, errno.EINVAL)
    expect(libc.clock_nanosleep(MONOTONIC, ABSTIME, ts(1), None), 0)
    time.sleep(MS / 1000)


def say(*words): os.write(1, (" ".join(map(str, words)) + "\n").encode())


signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
say("count", len(waits))
for run in waits:
    if os.fork() == 0:
        began = time.monotonic_ns()
        say("start", run.__name__, os.getpid())
        try:
            run()
            say("done", run.__name__, time.monotonic_ns() - began)
        except BaseException as e:
            say("failed", run.__name__, repr(e))
        os._exit(0)
for _ in waits:
    os.wait()
