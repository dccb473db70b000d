package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Books the fills that only a venue has as adjustments, if the cluster says that it lost their children. */
final class MissingFills implements Reconciliation.Mismatches {
    /** So many of a record's children from outside the span are looked up, to see whether it is its venue's. */
    private static final int SAMPLES_MAX = 20;

    private static final long ZONE_AHEAD_MICROS_MAX = TimeUnit.HOURS.toMicros(14);

    private final ApiClient api;
    private final ListedContracts contracts;
    private final EarlierBookings earlier;
    private final boolean booking;
    private final List<FillPair> missing = new ArrayList<>();
    /** What the record shows as filled in all, for each of their children. */
    private final Map<String, Long> filledByChild = new HashMap<>();

    private final List<Left> left = new ArrayList<>();
    private final Map<String, List<RecordedFill>> samples = new HashMap<>();
    private final Map<String, String> distrusted = new TreeMap<>();
    /** The venues whose records give some fill the time that the desk has for it. */
    private final Set<String> inUtc = new HashSet<>();

    private int booked;

    /** A fill that is left to the operator, and the id under which an adjustment would count as its booking. */
    record Left(String venue, String childId, String execId, String why, String adjustmentId) {}

    /** A record from which nothing is booked. */
    record Distrusted(String venue, String why) {}

    MissingFills(ApiClient api, boolean booking) throws IOException, InterruptedException {
        this.api = api;
        this.booking = booking;
        earlier = new EarlierBookings(api);
        contracts = new ListedContracts(api);
    }

    @Override
    public boolean settle(FillPair pair, boolean inSpan, List<RecordedFill> ofChild) {
        RecordedFill any = pair.any();
        if (any.kind() != RecordedFill.Kind.FILL || any.byHand()) {
            return false;
        } else if (!pair.atDesk().isEmpty()) {
            if (inSpan || !pair.atVenue().isEmpty()) {
                distrust(
                        any.venue(),
                        pair.atVenue().isEmpty()
                                ? "it lacks the desk's fill " + any.execId()
                                        + ". Mend it, or give a --to before its end"
                                : "it differs from the desk's fill " + any.execId() + ". Mend it, or book by hand");
            }
        } else if (inSpan && isBooked(pair)) {
            booked++;
            return true;
        } else if (booking) {
            consider(pair, inSpan, ofChild);
        }
        return false;
    }

    @Override
    public void agreed(FillPair pair) {
        if (pair.any().venuesTime()) {
            inUtc.add(pair.any().venue());
        }
    }

    /** A fill that was booked as lost can come back with a newer backup. The cluster undoes only an adjustment that names it. */
    @Override
    public String bookedAgain(FillPair pair) {
        RecordedFill fill = pair.any();
        return earlier.of(fill) == null || earlier.undone(fill) ? "" : earlier.lastIdOf(fill);
    }

    private long earliestMicros(RecordedFill fill, long nowMicros) {
        return Math.min(fill.atMicros(), nowMicros) - (inUtc.contains(fill.venue()) ? 0 : ZONE_AHEAD_MICROS_MAX);
    }

    private void consider(FillPair pair, boolean inSpan, List<RecordedFill> ofChild) {
        RecordedFill fill = pair.any();
        if (!inSpan) {
            List<RecordedFill> some = samples.computeIfAbsent(fill.venue(), venue -> new ArrayList<>());
            if (some.size() < SAMPLES_MAX) {
                some.add(fill);
            }
        } else if (!leave(fill, obstacle(pair, ofChild)) && !distrusted.containsKey(fill.venue())) {
            missing.add(pair);
            filledByChild.computeIfAbsent(
                    fill.childId(),
                    id -> ofChild.stream()
                            .flatMap(line -> Stream.ofNullable(line.figures()))
                            .mapToLong(RecordedFill.Figures::size)
                            .sum());
        }
    }

    private boolean isBooked(FillPair pair) {
        RecordedFill fill = pair.any();
        JsonNode old = earlier.of(fill);
        if (old == null || pair.atVenue().size() != 1 || earlier.undone(fill)) {
            return false;
        }
        String contract = old.path("contract").asText();
        // A listing that has gone no longer tells its symbol or its outcome.
        Stream<@Nullable ObjectNode> readings = contracts.isListed(fill.venue(), contract)
                ? Stream.ofNullable(adjustment(pair))
                : Stream.of(Outcome.values())
                        .map(outcome -> adjustment(pair, new ListedContracts.Listed(contract, outcome)));
        return readings.anyMatch(wanted -> wanted != null
                && EarlierBookings.sameTrade(old, wanted)
                && old.path("fee").equals(wanted.path("fee")));
    }

    /** What speaks against booking it, before the cluster is asked. Empty if nothing does. */
    private String obstacle(FillPair pair, List<RecordedFill> ofChild) {
        RecordedFill fill = pair.any();
        List<String> bookedOfChild = earlier.idsOfChild(fill.childId());
        if (earlier.of(fill) != null) {
            return earlier.undone(fill)
                    ? "its adjustment has been undone"
                    : "it is booked, with terms that this record does not confirm";
        } else if (!LostChildren.isChildId(fill.childId())) {
            return "its id is not that of a child of the desk";
        } else if (pair.atVenue().size() > 1) {
            return "the record has it twice";
        } else if (ofChild.stream().anyMatch(line -> !line.venue().equals(fill.venue()))) {
            return "its child is in two venues' records";
        } else if (ofChild.stream().anyMatch(RecordedFill::isCorrection)) {
            return "a fill of its child has been corrected";
        } else if (!bookedOfChild.isEmpty()
                && !ofChild.stream().map(EarlierBookings::idOf).toList().containsAll(bookedOfChild)) {
            return "a fill of its child has been booked that this record lacks";
        }
        return adjustment(pair) == null ? "the record gives no side, or no symbol that a contract has" : "";
    }

    /** Asks the cluster about each fill's child, and leaves those that it has not surely lost, or that positions may count. */
    void seekProof(StatedPositions stated) throws IOException, InterruptedException {
        if (missing.isEmpty()) {
            return;
        }
        LostChildren children = new LostChildren(api);
        for (RecordedFill sample :
                samples.values().stream().flatMap(List::stream).toList()) {
            checkVenue(sample, children.about(sample.childId()));
        }
        List<FillPair> proven = new ArrayList<>();
        for (FillPair pair : missing) {
            RecordedFill fill = pair.any();
            if (!distrusted.containsKey(fill.venue())) {
                LostChildren.Answer answer = children.about(fill.childId());
                checkVenue(fill, answer);
                if (!leave(fill, doubt(pair, answer, children))) {
                    proven.add(pair);
                }
            }
        }
        missing.clear();
        proven.stream()
                .filter(pair -> !distrusted.containsKey(pair.any().venue()))
                .sorted(Comparator.comparing(
                        FillPair::any,
                        Comparator.comparingLong(RecordedFill::atMicros).thenComparingLong(RecordedFill::place)))
                .forEach(missing::add);
        leaveThoseCounted(new PositionGaps(
                earlier,
                contracts,
                stated.pairs(
                        api, contracts, missing.stream().map(this::contractOf).toList())));
    }

    private String doubt(FillPair pair, LostChildren.Answer answer, LostChildren children)
            throws IOException, InterruptedException {
        if (!answer.contract().isEmpty() && !answer.contract().equals(contractOf(pair))) {
            return "its order is of " + answer.contract() + ", and its symbol is not";
        }
        RecordedFill fill = pair.any();
        long filled = filledByChild.getOrDefault(fill.childId(), 0L);
        if (!answer.doubt().isEmpty()) {
            return answer.doubt();
        }
        String why = children.whyNotListed(fill, pair.venuesTrade(), filled);
        return why.isEmpty()
                ? ""
                : "its child cannot be confirmed as %s, with %s filled: %s"
                        .formatted(pair.venuesTrade(), Sizes.text(filled), why);
    }

    private void leaveThoseCounted(PositionGaps gaps) throws IOException, InterruptedException {
        long nowMicros = 1_000 * api.now().toEpochMilli();
        Function<FillPair, Object> groupOf = pair -> gaps.groupOf(wanted(pair));
        Map<Object, String> obstacles = new HashMap<>();
        missing.stream()
                .collect(Collectors.groupingBy(groupOf))
                .forEach((group, pairs) -> obstacles.put(
                        group,
                        gaps.obstacle(
                                pairs.stream().map(this::wanted).toList(),
                                earliestMicros(pairs.get(0).any(), nowMicros))));
        missing.removeIf(pair -> leave(pair.any(), obstacles.getOrDefault(groupOf.apply(pair), "")));
    }

    /** In the venues' order of time, on which cost and realized profit depend. */
    void book(String trader, @Nullable String account) throws IOException, InterruptedException {
        for (FillPair pair : missing) {
            api.callAsOfNow(
                    "POST",
                    OperatorCommand.admin("adjustments"),
                    wanted(pair)
                            .put("trader", trader)
                            .put("account", account)
                            .put("tradedAt", Words.time(pair.any().atMicros())));
            booked++;
        }
    }

    /** How many of the span's fills are booked, by this run or an earlier one. */
    int booked() {
        return booked;
    }

    /** The first thousand. */
    List<Left> left() {
        return left;
    }

    List<Distrusted> distrusted() {
        return distrusted.entrySet().stream()
                .map(record -> new Distrusted(record.getKey(), record.getValue()))
                .toList();
    }

    private void checkVenue(RecordedFill fill, LostChildren.Answer answer) {
        if (!answer.venue().isEmpty() && !answer.venue().equals(fill.venue())) {
            String why =
                    "the record given for " + fill.venue() + " has " + answer.venue() + "'s child " + fill.childId();
            distrust(fill.venue(), why);
            distrust(answer.venue(), why);
        }
    }

    /** A record that is wrong about the fills which the desk has may be as wrong about the others. */
    private void distrust(String venue, String why) {
        distrusted.putIfAbsent(venue, why);
    }

    /** Returns whether there is a reason. */
    private boolean leave(RecordedFill fill, String why) {
        if (!why.isEmpty() && left.size() < Reconciliation.LISTED_MAX) {
            left.add(new Left(fill.venue(), fill.childId(), fill.execId(), why, EarlierBookings.idOf(fill)));
        }
        return !why.isEmpty();
    }

    private String contractOf(FillPair pair) {
        return wanted(pair).path("contract").asText();
    }

    private ObjectNode wanted(FillPair pair) {
        return Objects.requireNonNull(adjustment(pair));
    }

    /** Null if the fill's side or contract is not known. */
    private @Nullable ObjectNode adjustment(FillPair pair) {
        String[] trade = pair.venuesTrade().split(" ", 2);
        ListedContracts.Listed listed =
                trade.length < 2 ? null : contracts.find(pair.any().venue(), trade[1]);
        return listed == null ? null : adjustment(pair, listed);
    }

    private @Nullable ObjectNode adjustment(FillPair pair, ListedContracts.Listed listed) {
        RecordedFill fill = pair.any();
        RecordedFill.Figures figures = fill.figures();
        String side = pair.venuesTrade().split(" ", 2)[0];
        if (figures == null || figures.size() == 0 || !side.matches("buy|sell")) {
            return null;
        }
        long size = listed.size(Words.choice("side", side, Side.class).cost(figures.size()));
        int price = listed.outcome().price((int) (figures.value() / figures.size()), Outcome.YES);
        return ApiClient.JSON
                .createObjectNode()
                .put("id", EarlierBookings.idOf(fill))
                .put("contract", listed.contract())
                .put("venue", fill.venue())
                .put("size", Sizes.decimal(size))
                .put("price", Dollars.priceText(price))
                .put("fee", Dollars.moneyText(figures.feeMicros()))
                .put("note", EarlierBookings.noteOf(fill));
    }
}
