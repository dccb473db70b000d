package io.crossvenue.lab.client;

import io.crossvenue.lab.scenario.Readers;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venue.random.Zipf;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Plays a scenario's readers: a Poisson stream of looks at open orders and books, each on its trader's router. */
final class Screens {
    private final TradingFloor floor;
    private final Readers readers;
    private final RandomGenerator random;
    private final Zipf traders;
    private final Zipf contracts;
    private final long timeOverMicros;
    private final long startMicros;
    private double sinceStartMicros;

    Screens(TradingFloor floor, Scenario scenario, Readers readers, long startMicros) {
        this.floor = floor;
        this.readers = readers;
        this.startMicros = startMicros;
        timeOverMicros = startMicros + scenario.endMicros();
        random = Streams.of(scenario.seed(), "readers");
        traders = new Zipf(scenario.traders(), scenario.orders().traderSkew());
        contracts = new Zipf(scenario.contracts(), scenario.orders().skew());
    }

    void readOn() {
        while (true) {
            sinceStartMicros += Streams.exponential(random) * 1e6 / readers.perSec();
            if (!(sinceStartMicros < (double) (timeOverMicros - startMicros))) {
                return;
            }
            long dueMicros = startMicros + (long) sinceStartMicros;
            if (dueMicros > floor.now()) {
                floor.at(dueMicros, () -> {
                    read(dueMicros);
                    readOn();
                });
                return;
            }
            read(dueMicros);
        }
    }

    private void read(long dueMicros) {
        int number = traders.sample(random);
        String contract = Scenario.contractName(contracts.sample(random));
        boolean list = random.nextDouble() * readers.perSec() < readers.listsPerSec();
        LoadTrader trader = floor.traderIfOurs(number);
        if (trader == null) {
            return;
        }
        Consumer<Boolean> answer =
                served -> floor.record().read(floor.now(), list ? "list" : "book", dueMicros, served);
        if (list) {
            floor.dialer().listOpenOrders(trader.router(), number, answer);
        } else {
            floor.dialer().readBook(trader.router(), number, contract, answer);
        }
    }
}
