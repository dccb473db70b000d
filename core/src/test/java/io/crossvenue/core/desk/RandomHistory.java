package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Draws changes of every kind, over so few names, symbols and ids that each is soon used again. */
final class RandomHistory {
    static final List<String> TRADERS = List.of("ann", "bob", "olga");
    private static final List<String> VENUES = List.of("A", "B");

    final List<String> names;
    private final Random random;
    private final int rowsMax;

    RandomHistory(long seed, int rowsMax) {
        random = new Random(seed);
        this.rowsMax = rowsMax;
        names = IntStream.range(0, 2 + 2 * rowsMax).mapToObj(n -> "C" + n).toList();
    }

    /** A change that shard 0 would save. */
    Revision next(Desk desk) {
        long atMicros = (desk.revision() + 1) * 1_000_000L;
        while (true) {
            try {
                Revision revision =
                        Revision.following(desk.version(), random.nextLong(), "olga", atMicros, draw(desk, atMicros));
                ContractRules.check(desk, revision.change());
                desk.after(revision);
                return revision;
            } catch (Refusal unfit) {
                // Another is drawn.
            }
        }
    }

    private DeskChange draw(Desk desk, long atMicros) {
        return switch (random.nextInt(23)) {
            case 0, 1, 2 -> new DeskChange.PutContracts(some(names, this::contract));
            case 3, 4, 5 -> new DeskChange.Adjust(some(names, id -> adjustment(desk, id + random.nextInt(3))));
            case 6 ->
                new DeskChange.Adjust(List.of(any(desk.adjustments().all()).undo("olga")));
            case 7, 8, 9 -> new DeskChange.Resolve(some(desk.contracts(), this::payout));
            case 10 -> new DeskChange.WithdrawResults(any(desk.contracts()).name());
            case 11, 12, 13 -> new DeskChange.Retire(some(paid(desk), name -> new Retired(name, 0)));
            case 14, 15 -> new DeskChange.FreeNames(some(desk.ends().retired(), Retired::contract));
            case 22 ->
                new DeskChange.CorrectResult(
                        payout(new Contract(any(desk.ends().retired()).contract(), "", List.of())));
            default -> drawSetting(desk, atMicros);
        };
    }

    /** A count, a breach, or the lifting of one that is in force. */
    private DeskChange drawLoss(Desk desk, String name, long atMicros) {
        Trader trader = Desk.known("trader", desk::trader, name);
        if (trader.breachedAtMicros() != 0) {
            return new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, name), false);
        }
        LossCount count = new LossCount(
                atMicros,
                List.of((long) random.nextInt(99)),
                0,
                0,
                trader.lossCount().liftedAtMicros());
        if (!random.nextBoolean()) {
            return new DeskChange.CountLosses(List.of(new LossCount.Step(name, trader.loss(), count)));
        }
        long lossMicros = 1L + random.nextInt(99);
        DeskChange.BreachLossLimit breach = new DeskChange.BreachLossLimit(name, count.breached(atMicros, lossMicros));
        return lossMicros % 2 == 0 ? breach : new DeskChange.BreachLossLimits(List.of(breach));
    }

    private DeskChange drawSetting(Desk desk, long atMicros) {
        String trader = any(TRADERS);
        VenueTerms venue = any(desk.venues());
        long soonMicros = atMicros + random.nextInt(30) * 1_000_000L;
        return switch (random.nextInt(11)) {
            case 10 -> drawLoss(desk, trader, atMicros);
            case 0 ->
                new DeskChange.PutVenues(
                        List.of(new VenueTerms(any(VENUES), Finality.ORDERED, 100, 1 + random.nextInt(99), 0, fee())
                                .withSizeStep(any(List.of(10, 100)))));
            case 1 -> new DeskChange.SetFee(venue.name(), fee(), soonMicros);
            case 2 -> new DeskChange.AnnounceFee(venue.name(), fee(), soonMicros);
            case 3 ->
                new DeskChange.WithdrawFee(
                        venue.name(), any(venue.announcedAfter(atMicros)).fromMicros());
            case 4 -> Desks.trader(trader, random.nextBoolean());
            case 5 -> {
                DeskChange key = new DeskChange.AddKey(trader, "key-" + atMicros);
                AddedShard shard = new AddedShard(2 + desk.addedShards().size(), false);
                yield desk.revision() % 4 == 0
                        ? new DeskChange.Together(
                                List.of(key, new DeskChange.OpenShard(shard), new DeskChange.DoubtHashes()))
                        : key;
            }
            case 6 -> new DeskChange.RevokeKey(trader, "");
            case 7 ->
                new DeskChange.SetLimits(
                        random.nextBoolean() ? "" : trader, new Limits(1L + random.nextInt(99), 0, 0, 0, 0, 0));
            case 8 -> new DeskChange.SetKill(any(desk.kills()), false);
            default ->
                new DeskChange.SetKill(
                        any(List.of(
                                Kill.DESK,
                                new Kill(Kill.Scope.TRADER, trader),
                                new Kill(Kill.Scope.VENUE, venue.name()),
                                new Kill(Kill.Scope.CONTRACT, any(names)))),
                        true);
        };
    }

    private Contract contract(String name) {
        String symbol = "S" + random.nextInt(names.size() * rowsMax);
        return new Contract(name, "T" + random.nextInt(9), List.of(new Listing("A", symbol, Outcome.YES)))
                .withTerms("A", ListingTerms.NONE.withSizeStep(random.nextInt(4 * rowsMax) == 0 ? 10 : 0));
    }

    private Adjustment adjustment(Desk desk, String id) {
        return new Adjustment(
                id,
                any(desk.traders()).name(),
                any(desk.contracts()).name(),
                any(desk.venues()).name(),
                Sizes.of(any(List.of(-20, -10, 10, 20))),
                100 * (1 + random.nextInt(99)),
                random.nextInt(1_000),
                "",
                "olga",
                0);
    }

    private Payout payout(Contract contract) {
        boolean reported = random.nextInt(3) == 0;
        return new Payout(contract.name(), reported ? "A" : Payout.ALL_VENUES, 5_000 * random.nextInt(3), reported, 0);
    }

    private FeeSchedule fee() {
        return new FeeSchedule(new FeeRates(random.nextInt(70_000), 0, 0), FeeRates.FREE, 1, Rounding.UP);
    }

    /** The contracts in which a result pays whatever is held. */
    private static List<String> paid(Desk desk) {
        return desk.contracts().stream()
                .map(Contract::name)
                .filter(name -> desk.adjustments()
                        .in(name)
                        .allMatch(one -> desk.ends().resolution(name).on(one.venue()) != null
                                || desk.adjustments().of(one.trader(), name).stream()
                                                .filter(other -> other.venue().equals(one.venue()))
                                                .mapToLong(Adjustment::size)
                                                .sum()
                                        == 0))
                .toList();
    }

    private <T, R> List<R> some(Collection<T> choices, Function<T, R> row) {
        return shuffled(choices).stream()
                .limit(1 + random.nextInt(rowsMax))
                .map(row)
                .toList();
    }

    private <T> T any(Collection<T> choices) {
        return shuffled(choices).get(0);
    }

    private <T> List<T> shuffled(Collection<T> choices) {
        Refusal.require(!choices.isEmpty(), "there is nothing to choose from");
        List<T> all = new ArrayList<>(choices);
        Collections.shuffle(all, random);
        return all;
    }
}
