import java.nio.channels.Selector;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** As waits.py, for Java. */
public class Waits {
    interface Wait { void run(long ms) throws Exception; }

    public static void main(String[] args) {
        Map<String, Wait> waits = Map.of(
            "sleep", ms -> Thread.sleep(ms),
            "parkNanos", ms -> LockSupport.parkNanos(ms * 1_000_000),
            "parkUntil", ms -> LockSupport.parkUntil(System.currentTimeMillis() + ms + 1),
            "wait", ms -> { Object o = new Object(); synchronized (o) { o.wait(ms); } },
            "select", ms -> Selector.open().select(ms + 1));
        System.out.println("count " + waits.size());
        waits.forEach((name, wait) -> new Thread(() -> {
            System.out.println("start " + name + " " + ProcessHandle.current().pid());
            long began = System.nanoTime();
            try {
                wait.run(Long.parseLong(args[0]));
                long took = System.nanoTime() - began;
                System.out.println("done " + name + " " + took);
            } catch (Exception e) {
                System.out.println("failed " + name + " " + e);
            }
        }).start());
    }
}
