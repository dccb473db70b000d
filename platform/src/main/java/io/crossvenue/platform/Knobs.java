package io.crossvenue.platform;


public final class Knobs {
    public static volatile long gap = 2000, front = 400, feeds = 400, lead = 400, flight = 400, follow = 400, grid, end, news = 3000, spare, notice, own;
    static {
        String f = System.getProperty("knobs");
        if (f != null) {
            Thread t = new Thread(() -> { String last = "";
                while (true) try {
                    Thread.sleep(100);
                    String s = java.nio.file.Files.readString(java.nio.file.Path.of(f)).trim();
                    if (!s.equals(last)) for (String kv : s.split(" ")) Knobs.class.getField(kv.split("=")[0]).setLong(null, Long.parseLong(kv.split("=")[1]));
                    last = s;
                } catch (Exception e) {}
            }, "knobs");
            t.setDaemon(true); t.start();
        }
    }
}
