package acme;

import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.order.Side;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.testkit.TestVenue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Acme, as far as the contract test needs it: one symbol, and another firm's offer at 0.50. */
public final class MockAcme implements TestVenue {
    private static final int OFFER_PRICE = 5_000;

    private final RealHost host = new RealHost();
    private final Loop loop = host.newLoop("acme");
    private final List<Order> read = new CopyOnWriteArrayList<>();
    private final Map<String, Status> orders = new HashMap<>();
    private final Set<Client> clients = new HashSet<>();
    private final Address address;
    private long offered;
    private boolean losing;

    private record Status(String state, long filled) {}

    MockAcme(int port) {
        address = host.network(null)
                .listen(loop, new Address("127.0.0.1", port), Client::new)
                .address();
        loop.execute(this::tick);
    }

    /** Serves on the port given, with 1,000 on offer, for a real router to trade with. */
    public static void main(String[] arguments) throws InterruptedException {
        new MockAcme(Integer.parseInt(arguments[0])).offer(1_000);
        Thread.currentThread().join();
    }

    @Override
    public VenueAddress address() {
        return new VenueAddress("acme", address, null, Map.of());
    }

    @Override
    public String symbol() {
        return "RAIN";
    }

    @Override
    public void offer(long size) {
        onLoop(() -> setOffer(size));
    }

    @Override
    public void dropConnections() {
        onLoop(() -> List.copyOf(clients).forEach(Client::close));
    }

    @Override
    public void loseAcknowledgements(boolean on) {
        onLoop(() -> losing = on);
    }

    @Override
    public List<Order> ordersRead() {
        return List.copyOf(read);
    }

    @Override
    public void close() {
        host.close();
    }

    private void onLoop(Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
    }

    private void tick() {
        clients.forEach(client -> client.say("TIME", ""));
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(100), this::tick);
    }

    private void setOffer(long size) {
        offered = size;
        clients.stream().filter(client -> client.watching).forEach(Client::sayBook);
    }

    private Status match(Order order, boolean postOnly) {
        long size = order.side() == Side.BUY && order.price() >= OFFER_PRICE ? Math.min(offered, order.size()) : 0;
        if (size > 0 && postOnly) {
            return new Status("REFUSED", 0);
        }
        setOffer(offered - size);
        return new Status(size == order.size() ? "FILLED" : order.immediate() ? "LAPSED" : "OPEN", size);
    }

    private final class Client extends LineConnection {
        boolean watching;

        @Override
        void connected() {
            clients.add(this);
        }

        @Override
        void read(String[] words) {
            String id = words[1];
            switch (words[0]) {
                case "LOGON" -> say("WELCOME", "");
                case "NEW" -> {
                    Order order = new Order(
                            id,
                            Side.valueOf(words[3]),
                            Integer.parseInt(words[4]),
                            Long.parseLong(words[5]),
                            words[6].equals("IOC"));
                    orders.put(id, match(order, words[6].equals("POST")));
                    if (!losing) {
                        sayStatus(id, "0");
                    }
                    read.add(order);
                }
                case "CANCEL" -> {
                    orders.computeIfPresent(
                            id, (same, old) -> old.state.equals("OPEN") ? new Status("PULLED", old.filled) : old);
                    sayStatus(id, "0");
                }
                case "STATUS" -> sayStatus(id, words[2]);
                case "WATCH" -> {
                    watching = true;
                    sayBook();
                }
                default -> throw new IllegalArgumentException("no such message");
            }
        }

        @Override
        void ended(String why) {
            clients.remove(this);
        }

        void sayStatus(String id, String queryId) {
            Status status = orders.get(id);
            if (status == null) {
                say("UNKNOWN", " " + id + " " + queryId);
            } else {
                String fill = status.filled == 0 ? "" : " x" + id + " " + OFFER_PRICE + " " + status.filled;
                say("ORDER", " " + id + " " + queryId + " " + status.state + " " + status.filled + fill);
            }
        }

        void sayBook() {
            say("BOOK", " " + symbol() + " ASK " + OFFER_PRICE + " " + offered);
        }

        void say(String type, String rest) {
            send(type + " " + loop.wallMicros() + rest);
        }
    }
}
