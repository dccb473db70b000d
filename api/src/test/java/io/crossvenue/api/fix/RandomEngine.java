package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;

import io.crossvenue.api.fix.Promises.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** An engine that trades at random and recovers in each way that the manual allows. It tells its oracle all that it sends and reads. */
final class RandomEngine {
    private static final long[] TICKS_MILLIS = {1, 16, 100, 1_000};

    private final Bench bench;
    private final SplittableRandom random;
    private final String compId;
    private final String symbol;
    private final Promises promises;
    private final long tickMillis;

    /** Null unless it is a bot: one with a steady clock, that also cancels all, asks about other engines' orders and takes leases. */
    private final TradersPromises trader;

    private final List<Request> requests = new ArrayList<>();
    /** What a ResendRequest can ask for, by MsgSeqNum. */
    private final NavigableMap<Long, Stored> store = new TreeMap<>();
    /** Connections that the engine has left, and whose last bytes may still arrive. */
    private final List<RawTrader> abandoned = new ArrayList<>();

    private RawTrader line;
    private long nextIn = 1;
    private int leftOpen;
    private String cursor = "";
    private boolean reading;
    private boolean loggedOn;
    private boolean leased;
    private boolean resendsOnLogon;

    private record Stored(Request request, String time, String fields) {}

    private enum Recovery {
        REPLAY,
        RESET,
        CURSOR
    }

    RandomEngine(Bench bench, SplittableRandom random, String compId, String symbol) {
        this(bench, random, compId, symbol, bench.cluster, null);
    }

    RandomEngine(
            Bench bench,
            SplittableRandom random,
            String compId,
            String symbol,
            LedgerFront shard,
            TradersPromises trader) {
        this.trader = trader;
        this.bench = bench;
        this.random = random;
        this.compId = compId;
        this.symbol = symbol;
        promises = new Promises(shard, symbol);
        tickMillis = trader != null ? 1 : TICKS_MILLIS[random.nextInt(TICKS_MILLIS.length)];
        logOn(random.nextBoolean() ? Recovery.RESET : Recovery.REPLAY, false);
    }

    Promises promises() {
        return promises;
    }

    void step() {
        int choice = random.nextInt(100);
        if (line.closed || choice < (reading && loggedOn ? 3 : 20)) {
            if (trader != null && random.nextInt(3) == 0) {
                bench.router.pauseFor(Duration.ofMillis(random.nextInt(1_500)));
            }
            logOn(Recovery.values()[Math.max(0, random.nextInt(5) - 2)], random.nextInt(4) > 0);
        } else if (choice < 7) {
            reading = false;
            line.answersTestRequests = false;
            if (random.nextBoolean()) {
                line.holdUp();
            }
        } else if (choice < 10 && !abandoned.isEmpty()) {
            abandoned.remove(random.nextInt(abandoned.size())).letThrough();
        } else if (choice < 12 && trader == null) {
            line.clockOffsetSec = random.nextInt(-3, 4);
        } else if (loggedOn && trader != null && choice < 25) {
            send(nextOfABot(), "");
        } else if (loggedOn) {
            send(nextRequest(), "");
        }
    }

    /** The faults are over. The engine logs on once more, and asks again whatever has no answer. */
    void recover() {
        logOn(Recovery.RESET, true);
        abandoned.forEach(RawTrader::letThrough);
    }

    /** For the message of a failure. */
    Map<Integer, String> lastHeard() {
        return line.all.isEmpty() ? Map.of() : line.all.get(line.all.size() - 1);
    }

    List<Request> unanswered() {
        return requests.stream().filter(request -> !request.answered).toList();
    }

    private Request nextRequest() {
        String id = compId + "-" + requests.size();
        int choice = random.nextInt(100);
        List<Request> named = requests.stream()
                .filter(each -> !each.type.equals("H") && !each.type.equals("q") && !each.probes)
                .toList();
        if (named.isEmpty() || choice < 20) {
            return order(id);
        } else if (choice < 30) {
            // It asks about a name that it has never used, and sends that order as soon as it is told that there is
            // none.
            Request probe = about(random.nextBoolean() ? "H" : "F", id, id + "-probed", id + "-probed");
            probe.probes = true;
            return probe;
        }
        Request earlier = named.get(Math.max(0, named.size() - 1 - random.nextInt(8)));
        if (choice < 35 && earlier.type.equals("F") && earlier.accepted && !earlier.reused) {
            earlier.reused = true;
            return new Request("D", earlier.id, earlier.id, earlier.order, "11=" + earlier.id + "|" + terms(100));
        }
        return about(choice < 65 ? "G" : choice < 80 ? "F" : "H", id, earlier.id, earlier.order);
    }

    private Request nextOfABot() {
        String id = compId + "-" + requests.size();
        List<Request> others = trader.orders.stream()
                .filter(order -> !order.engine.equals(compId) && order.fields.contains(symbol))
                .toList();
        if (others.isEmpty() || random.nextBoolean()) {
            return new Request("q", id, id, id, "11=" + id + "|" + transactTime() + "530=7");
        }
        String name = others.get(others.size() - 1).id;
        return about("H", id, name, name);
    }

    private String transactTime() {
        return trader == null ? "" : "60=" + line.time(line.clockOffsetSec) + "|";
    }

    private Request order(String id) {
        return new Request("D", id, id, id, "11=" + id + "|" + transactTime() + terms(100));
    }

    private Request about(String type, String id, String name, String order) {
        String fields = switch (type) {
            case "G" -> "11=" + id + "|41=" + name + "|" + replacementTerms();
            case "F" -> "11=" + id + "|41=" + name + "|55=" + symbol + "|54=1";
            default -> "11=" + name + "|790=" + id + "|55=" + symbol + "|54=1";
        };
        return new Request(type, id, name, order, fields);
    }

    /** Some change the Side, which is refused, and some have an empty field, which gets a Reject. */
    private String replacementTerms() {
        String terms = terms(random.nextInt(10, 500));
        return switch (random.nextInt(8)) {
            case 0 -> terms.replace("54=1", "54=2");
            case 1 -> terms + "|1=";
            default -> terms;
        };
    }

    private String terms(int size) {
        return BUY_100.replace("RAIN", symbol).replace("38=100", "38=" + size);
    }

    private void send(Request request, String flags) {
        if (flags.isEmpty()) {
            requests.add(request);
            request.engine = compId;
            if (trader != null) {
                trader.firstSent(request);
            }
        }
        promises.sent(request);
        request.leases.add(leased ? compId : "");
        store.put(line.nextOut, new Stored(request, line.time(line.clockOffsetSec), flags + request.fields));
        line.queue(request.type, flags + request.fields);
    }

    private void logOn(Recovery recovery, boolean resends) {
        RawTrader old = line;
        if (old != null) {
            old.listener = message -> {};
            old.answersTestRequests = false;
            abandoned.add(old);
            // Three bots that left more open could use up their trader's sessions.
            if (random.nextBoolean() || (trader != null && ++leftOpen > 4)) {
                old.hangUp();
            }
        }
        line = bench.connect(compId);
        line.tickMillis = tickMillis;
        line.listener = this::heard;
        line.clockOffsetSec = old == null ? 0 : old.clockOffsetSec;
        String extra = "";
        if (recovery == Recovery.RESET) {
            store.clear();
            nextIn = 1;
            extra = "141=Y|";
        } else if (old != null) {
            line.nextOut = old.nextOut;
            if (recovery == Recovery.CURSOR && !cursor.isEmpty()) {
                extra = "95=" + cursor.length() + "|96=" + cursor + "|";
            }
        }
        resendsOnLogon = resends && !extra.isEmpty();
        reading = true;
        loggedOn = false;
        if (trader != null) {
            leased = random.nextInt(3) == 0;
            extra += leased ? "20101=90000|" : "";
        }
        line.queue("A", "98=0|108=30|" + extra + "553=alice|554=alice-key-for-tests");
    }

    private void heard(Map<Integer, String> message) {
        if (!reading) {
            return;
        }
        long number = Long.parseLong(message.get(34));
        if (message.get(35).equals("A")) {
            loggedOn(number);
        } else if (!loggedOn) {
            return;
        } else if (message.get(35).equals("2")) {
            replay(Long.parseLong(message.get(7)));
        } else {
            answered(message);
        }
        cursor = line.cursor;
        nextIn = Math.max(nextIn, number + 1);
    }

    private void loggedOn(long number) {
        loggedOn = true;
        if (number > nextIn) {
            line.queue("2", "7=" + nextIn + "|16=0");
        }
        if (resendsOnLogon) {
            unanswered().forEach(request -> send(request, "97=Y|"));
        }
    }

    private void answered(Map<Integer, String> message) {
        Request request = requestOf(message);
        if (request != null) {
            boolean first = !request.answered;
            promises.heard(request, message);
            if (trader != null) {
                trader.heard(request, message);
            }
            if (request.probes && first && Promises.rulesOut(message)) {
                send(order(request.name), "");
            }
        }
    }

    private Request requestOf(Map<Integer, String> message) {
        if (message.containsKey(45)) {
            Stored refused = store.get(Long.parseLong(message.get(45)));
            return refused == null ? null : refused.request();
        }
        String id = message.getOrDefault(790, message.get(11));
        boolean rejectsOrder = "8".equals(message.get(150));
        return requests.stream()
                .filter(request -> request.id.equals(id) && (!rejectsOrder || request.type.equals("D")))
                .findFirst()
                .orElse(null);
    }

    private void replay(long from) {
        long next = line.nextOut;
        line.nextOut = from;
        store.tailMap(from, true).forEach((number, stored) -> {
            fillGapTo(number);
            stored.request().copied = true;
            stored.request().leases.add(leased ? compId : "");
            // A first time that is the later one would end the session.
            String now = line.time(line.clockOffsetSec);
            String first = stored.time().compareTo(now) < 0 ? stored.time() : now;
            line.queue(stored.request().type, "43=Y|122=" + first + "|" + stored.fields());
        });
        fillGapTo(next);
    }

    private void fillGapTo(long number) {
        if (line.nextOut < number) {
            line.queue("4", "43=Y|123=Y|36=" + number);
            line.nextOut = number;
        }
    }
}
