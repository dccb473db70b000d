package io.crossvenue.core.history;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.history.HistoryState.Checkpoint;
import io.crossvenue.core.history.HistoryState.Restart;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a ledger that tells whether its log is whole. Children and cancels commit before they leave, so any that a
 * venue knows and the log does not were forgotten. A loss stops trading until the desk's kill switch is turned off.
 */
public final class HistoryIntegrity implements History {
    /** A shard may find a pull's cancel after the pull's revision was made, and before it has copied that. */
    private static final long COPY_LAG_MICROS = 10_000_000;

    /** A cancel that an earlier release sent may still be on its way during the first list. */
    private static final int LISTS_TO_TRUST_CANCELS = 2;

    private final Owner ledger;
    private final Map<String, Checkpoint> checkpoints = new TreeMap<>();

    /** See {@link HistoryState#unlistedMicros}. */
    private final Map<String, Long> unlistedMicros = new TreeMap<>();

    /** Children's ids, by their order's id. */
    private final Map<String, List<String>> cancels = new TreeMap<>();

    private long beganMicros;
    private long earlierReleaseThrough;
    private Restart restart;
    private long lossSerial;
    private long lostThrough;
    private long lastLossMicros;
    private long archiveLostThrough;
    private @Nullable Note loss;
    private boolean mayBePull;
    private ForgottenOrders forgotten;
    private ForgottenOrders lostFills;
    private long unnamedMicros;
    private long lastPickMicros;
    private OutageState outages;
    private @Nullable DoubtedCancel doubtedCancel;

    /** The rest of the ledger. */
    public interface Owner {
        OrderIds ids();

        Desk desk();

        long lastNumber();

        /** No order or version gets a number up to this one. */
        void skipTo(long count);

        void stopOpenOrders(String by, long atMicros);

        void alert(Note alert);

        void rulesChanged();
    }

    public HistoryIntegrity(Owner ledger, HistoryState state) {
        this.ledger = ledger;
        beganMicros = state.beganMicros();
        earlierReleaseThrough = state.earlierReleaseThrough();
        state.checkpoints().forEach(checkpoint -> checkpoints.put(checkpoint.venue(), checkpoint));
        restart = state.restart();
        lossSerial = state.lossSerial();
        lostThrough = state.lostThrough();
        archiveLostThrough = state.archiveLostThrough();
        loss = state.loss();
        mayBePull = state.mayBePull();
        lastLossMicros = state.lastLossMicros();
        forgotten = ForgottenOrders.of(state.forgotten());
        lostFills = ForgottenOrders.of(state.lostFills());
        unnamedMicros = state.unnamedMicros();
        unlistedMicros.putAll(state.unlistedMicros());
        outages = state.outages();
        lastPickMicros = state.lastPickMicros();
        doubtedCancel = state.doubtedCancel();
        state.cancels().forEach(this::remember);
    }

    public HistoryState state() {
        return new HistoryState(
                beganMicros,
                earlierReleaseThrough,
                List.copyOf(checkpoints.values()),
                restart,
                lossSerial,
                lostThrough,
                loss,
                cancelledChildren(),
                archiveLostThrough,
                lastLossMicros,
                mayBePull,
                forgotten,
                unnamedMicros,
                null,
                null,
                lostFills,
                doubtedCancel,
                outages,
                lastPickMicros,
                unlistedMicros);
    }

    @Override
    public long beganMicros() {
        return beganMicros;
    }

    @Override
    public @Nullable Checkpoint checkpoint(String venue) {
        return checkpoints.get(venue);
    }

    @Override
    public Restart restart() {
        return restart;
    }

    @Override
    public long lostThrough() {
        return lostThrough;
    }

    @Override
    public long archiveLostThrough() {
        return archiveLostThrough;
    }

    @Override
    public long lastLossMicros() {
        return loss != null && mayBePull ? loss.atMicros() : lastLossMicros;
    }

    @Override
    public @Nullable String forgottenOrder(OrderKey key) {
        long number = anyForgotten() ? forgotten.numberOf(OrderIds.tagOf(key)) : 0;
        return number == 0 ? null : ledger.ids().of(number, key);
    }

    @Override
    public boolean forgot(String orderId) {
        long tag = anyForgotten() ? ledger.ids().tag(orderId) : -1;
        return tag >= 0 && forgotten.numberOf(tag) == ledger.ids().number(orderId);
    }

    @Override
    public boolean anyForgotten() {
        return !forgotten.isEmpty();
    }

    @Override
    public boolean mayHaveHadOthersContractsSince(long micros) {
        return anyForgotten()
                || restart.closed()
                || Math.max(unnamedThroughMicros(), lastPickMicros) > Math.max(0, micros);
    }

    public void copyDropped(long atMicros) {
        lastPickMicros = atMicros;
    }

    @Override
    public long unnamedThroughMicros() {
        if (restart.nothingRestored() && lastLossMicros() < restart.atMicros()) {
            return unnamedBeforeStartMicros();
        }
        // A venue that has not listed may be the only witness of a loss.
        long lossMicros = Math.max(lastLossMicros(), restart.atMicros());
        return restart.unchecked().isEmpty() ? Math.min(lossMicros, unnamedMicrosAt(venue -> true)) : lossMicros;
    }

    /** What was lost at these venues before this time may be unnamed, though no list is awaited any more. */
    private long unnamedMicrosAt(Predicate<String> venues) {
        long micros = unnamedMicros;
        for (Map.Entry<String, Long> unlisted : unlistedMicros.entrySet()) {
            if (venues.test(unlisted.getKey())) {
                micros = Math.max(micros, unlisted.getValue());
            }
        }
        return micros;
    }

    /** As {@link #unnamedThroughMicros}, if the last start lost nothing. */
    private long unnamedBeforeStartMicros() {
        long earlierMicros = restart.earlierDoubtMicros();
        long despiteListsMicros = Math.min(Math.max(lastLossMicros(), earlierMicros), unnamedMicrosAt(venue -> true));
        return restart.unchecked().isEmpty() ? despiteListsMicros : Math.max(despiteListsMicros, earlierMicros);
    }

    @Override
    public boolean onlyWaiverLeavesDoubtSince(long micros) {
        return !restart.waived().isEmpty()
                && lastLossMicros() < restart.atMicros()
                && unnamedBeforeStartMicros() <= Math.max(0, micros);
    }

    @Override
    public String loss() {
        return loss == null ? "" : loss.text();
    }

    @Override
    public boolean awaits(Order order, String venue) {
        return order.number() <= restart.ordersThrough() && restart.lacksOwnList(venue);
    }

    @Override
    public @Nullable DoubtedCancel doubtedCancel() {
        return doubtedCancel;
    }

    @Override
    public OutageState outages() {
        return outages;
    }

    @Override
    public boolean holds(Order order) {
        return outages.held()
                || (order.number() <= restart.ordersThrough() && (restart.closed() || mayHaveLostChildren(order)));
    }

    /** Its budget would not count such a child, and its next one would get the same id. A listing may have been lost too. */
    private boolean mayHaveLostChildren(Order order) {
        long doubtMicros = unnamedThroughMicros();
        if (doubtMicros == 0 || (doubtMicros < restart.atMicros() && doubtMicros < order.createdAtMicros())) {
            return false;
        }
        Predicate<String> allowed = order.terms().options()::allows;
        return unnamedMicrosAt(allowed) >= Math.min(doubtMicros, order.createdAtMicros())
                || restart.unchecked().stream().anyMatch(allowed);
    }

    @Override
    public List<String> cancelledChildren() {
        return cancels.values().stream().flatMap(List::stream).toList();
    }

    @Override
    public boolean cancelLogged(Order order, String childId) {
        return order.stop() != null
                || order.isFinal()
                || cancels.getOrDefault(order.id(), List.of()).contains(childId);
    }

    @Override
    public boolean cancelMayBeUnlogged(Order order, String venue) {
        return order.number() <= earlierReleaseThrough && lists(venue) < LISTS_TO_TRUST_CANCELS;
    }

    /** A cancel is remembered only until its child has ended. */
    public void changed(Order order) {
        if (cancels.isEmpty()) {
            return;
        }
        cancels.computeIfPresent(order.id(), (id, children) -> {
            List<String> live =
                    children.stream().filter(child -> isLive(order, child)).toList();
            return live.isEmpty() ? null : live;
        });
    }

    /** A shard that was restored alone copies old revisions, and those are no answer to this loss. */
    public void revised(Desk before, Revision revision) {
        if (loss == null) {
            return;
        }
        if (mayBePull
                && revision.by().startsWith(PULL_BY)
                && revision.atMicros() >= loss.atMicros() - COPY_LAG_MICROS) {
            ledger.alert(new Note(
                    Math.max(loss.atMicros(), revision.atMicros()),
                    loss.by(),
                    "the cancels that the log lacked came from a " + revision.by() + ", so they show no loss"));
            goOn();
        } else if (revision.atMicros() >= loss.atMicros()
                && before.kills().contains(Kill.DESK)
                && revision.change().equals(new DeskChange.SetKill(Kill.DESK, false))) {
            lastLossMicros = lastLossMicros();
            lostThrough = ledger.lastNumber();
            goOn();
        }
    }

    public boolean majoritySeen(OutageState.Reading seen) {
        outages = outages.withMajorityAt(seen);
        return true;
    }

    /** A second outage renews a hold, so that an operator's word from before it does not lift that. */
    public boolean longOutage(String evidence, OutageState.@Nullable Dispute dispute, long version, long atMicros) {
        outages = outages.heldAt(atMicros, version, dispute);
        ledger.alert(
                new Note(
                        atMicros,
                        "router",
                        evidence
                                + ", so it takes no new order and sends no new child. If somebody pulled the desk's children"
                                + " or restored a disk meanwhile, see the runbook first. To trade, run: crossvenue admin reopen"));
        ledger.rulesChanged();
        return true;
    }

    public boolean reopenAfterOutage(String by, String why, long atMicros) {
        if (!outages.held()) {
            return false;
        }
        outages = outages.reopened();
        ledger.alert(new Note(atMicros, by, why));
        ledger.rulesChanged();
        return true;
    }

    private void goOn() {
        loss = null;
        mayBePull = false;
    }

    public boolean cancel(@Nullable Order order, String childId) {
        if (order == null || cancelLogged(order, childId) || !isLive(order, childId)) {
            return false;
        }
        remember(childId);
        return true;
    }

    private void remember(String childId) {
        cancels.merge(OrderIds.parentOf(childId), List.of(childId), (others, one) -> GrowingList.plus(others, childId));
    }

    private static boolean isLive(Order order, String childId) {
        Child child = order.child(childId);
        return child != null && !child.state().ended();
    }

    public boolean begin(long sinceMicros) {
        if (beganMicros != 0) {
            return false;
        }
        beganMicros = Math.max(1, sinceMicros);
        earlierReleaseThrough = ledger.lastNumber();
        return true;
    }

    public boolean restarted(
            long serial,
            long endedMicros,
            List<String> venues,
            boolean closed,
            boolean copied,
            long earlierDoubtMicros,
            @Nullable String warning,
            long atMicros) {
        // Each replica may warn of one start. At any later start, a log that has this one ends somewhere else.
        if (serial <= restart.serial() || (warning != null && warning.equals(restart.warning()))) {
            return false;
        }
        // An operator's word about the last start would otherwise end with it.
        unlistedMicros.replaceAll((venue, micros) -> Math.min(micros, earlierDoubtMicros));
        long lastEntryMicros = restart.unchecked().isEmpty() ? endedMicros : restart.lastEntryMicros();
        restart = new Restart(
                serial,
                atMicros,
                lastEntryMicros,
                ledger.lastNumber(),
                venues,
                List.of(),
                closed,
                copied || restart.copied(),
                false,
                earlierDoubtMicros,
                List.of(),
                warning);
        return true;
    }

    public boolean listed(String venue, long throughMicros) {
        checkpoints.put(venue, new Checkpoint(venue, throughMicros, lists(venue) + 1));
        if (restart.unchecked().contains(venue)) {
            moveOn(restart.listedBy(venue));
        }
        return true;
    }

    public boolean ownListRead(String venue) {
        return restart.lacksOwnList(venue) && moveOn(restart.withOwnListOf(venue));
    }

    /** The venue stays unchecked, so its list is still read first when it is back. */
    public boolean waive(String venue, String by, boolean nothingRestored, long atMicros) {
        boolean awaited = restart.awaited().contains(venue);
        if (awaited) {
            String risk = nothingRestored ? "" : ". It may hold a forgotten one";
            ledger.alert(new Note(atMicros, by, "orders no longer wait for " + venue + " to list its children" + risk));
            moveOn(restart.waiving(venue));
        }
        if (!nothingRestored || restart.nothingRestored() || !restart.waived().contains(venue)) {
            return awaited;
        }
        ledger.alert(new Note(atMicros, by, "an operator has stated that nothing was restored for the last start"));
        return moveOn(restart.withNothingRestored());
    }

    /** A loss that has shown stays in doubt, whatever an operator says. */
    public boolean noEarlierRestore(String by, long atMicros) {
        if (!restart.nothingRestored() || restart.earlierDoubtMicros() <= lastLossMicros()) {
            return false;
        }
        ledger.alert(new Note(atMicros, by, "an operator has stated that nothing was restored for any earlier start"));
        return moveOn(restart.withEarlierDoubt(lastLossMicros()));
    }

    /** A venue that this shard's backup did not know of may hold its forgotten children all the same. */
    public boolean awaitNewVenues() {
        List<String> unlisted = ledger.desk().venuesInUse().stream()
                .map(VenueTerms::name)
                .filter(venue -> lists(venue) == 0 && !restart.unchecked().contains(venue))
                .toList();
        return restart.closed() && !unlisted.isEmpty() && moveOn(restart.awaiting(unlisted));
    }

    public boolean otherShardWaits() {
        long doubtMicros = unnamedThroughMicros();
        return !restart.closed()
                && !restart.waived().isEmpty()
                && doubtMicros > restart.earlierDoubtMicros()
                && moveOn(restart.withEarlierDoubt(doubtMicros));
    }

    public boolean reopened() {
        return restart.closed() && moveOn(restart.reopened());
    }

    private boolean moveOn(Restart next) {
        restart = next;
        ledger.rulesChanged();
        return true;
    }

    /** No open order can be trusted, since its cancel or amendment may be among what was lost. */
    public boolean lost(long serial, long order, String evidence, long atMicros) {
        if (serial != 0 && serial <= lossSerial) {
            return false;
        }
        lossSerial = Math.max(lossSerial, serial);
        ledger.skipTo(order);
        lostThrough = ledger.lastNumber();
        lastLossMicros = atMicros;
        if (loss == null || mayBePull) {
            mayBePull = false;
            stopTrading(LOST + ", so trading has stopped and open orders are cancelled: " + evidence + ". ", atMicros);
        }
        return true;
    }

    /**
     * It leaves {@code lostThrough} as it is, so that a forgotten child is still declared as a loss.
     *
     * @param pullsAreSaved whether a router remembers its pull across a restart, as before 0.7.0
     */
    public boolean unlogged(String venue, String childId, boolean pullsAreSaved, long atMicros) {
        if (loss != null) {
            return false;
        }
        mayBePull = true;
        stopTrading(
                "trading has stopped and open orders are cancelled: " + venue + " cancelled "
                        + childId
                        + " at the desk's request, and the log has no such cancel. After an admin pull that is expected"
                        + (pullsAreSaved ? ", and this clears once that router is back" : "")
                        + ". Otherwise a backup was restored,"
                        + " or somebody cancelled it at the venue while the leader could not see that. ",
                atMicros);
        return true;
    }

    public boolean doubtCancel(@Nullable DoubtedCancel cancel) {
        doubtedCancel = cancel;
        return true;
    }

    private void stopTrading(String why, long atMicros) {
        loss = new Note(atMicros, "shard " + ledger.ids().shard(), why + whatMayBeMissing());
        ledger.alert(loss);
        ledger.stopOpenOrders(loss.by(), atMicros);
        ledger.rulesChanged();
    }

    public boolean nameForgotten(List<String> orderIds, long atMicros) {
        OrderIds ids = ledger.ids();
        SortedMap<Long, Long> news = new TreeMap<>();
        boolean untagged = false;
        for (String id : orderIds) {
            long tag = ids.tag(id);
            if (tag < 0) {
                untagged = true;
            } else if (forgotten.numberOf(tag) == 0) {
                news.put(tag, ids.number(id));
            }
        }
        if (!news.isEmpty()) {
            forgotten = forgotten.plus(news);
        }
        boolean full = forgotten.orders() > ForgottenOrders.ORDERS_MAX;
        if (full) {
            forgotten = forgotten.withoutTheOldest();
        }
        return ((untagged || full) && unnamed(atMicros)) || !news.isEmpty();
    }

    public boolean noteLostFills(List<Long> marks, List<Long> orders) {
        SortedMap<Long, Long> news = new TreeMap<>();
        for (int i = 0; i < marks.size(); i++) {
            if (lostFills.numberOf(marks.get(i)) == 0) {
                news.put(marks.get(i), orders.get(i));
            }
        }
        if (news.isEmpty()) {
            return false;
        }
        ForgottenOrders all = lostFills.plus(news);
        lostFills = all.orders() > ForgottenOrders.ORDERS_MAX ? all.withoutTheOldest() : all;
        return true;
    }

    @Override
    public boolean hasLostFillsMark(long mark) {
        return lostFills.numberOf(mark) != 0;
    }

    public boolean unlisted(String venue, long atMicros) {
        unlistedMicros.merge(venue, atMicros, Math::max);
        return true;
    }

    public boolean unnamed(long atMicros) {
        boolean later = atMicros > unnamedMicros;
        unnamedMicros = Math.max(unnamedMicros, atMicros);
        return later;
    }

    public void earlierLossesAreUnnamed() {
        unnamed(lastLossMicros);
    }

    /** Releases before 0.6.0 did not log whether a start inherited a doubt, so all that they leave counts as inherited. */
    public void earlierStartsAreInDoubt() {
        restart = restart.withEarlierDoubt(unnamedThroughMicros());
    }

    public boolean dropForgotten() {
        if (!anyForgotten()) {
            return false;
        }
        forgotten = ForgottenOrders.NONE;
        lostFills = ForgottenOrders.NONE;
        earlierLossesAreUnnamed();
        return true;
    }

    /** The lost orders are from before the checkpoints, so only whole lists can name them. */
    private void listAgain(List<String> venues, long atMicros) {
        venues.forEach(venue -> checkpoints.put(venue, new Checkpoint(venue, 0, lists(venue))));
        moveOn(new Restart(
                restart.serial(),
                atMicros,
                0,
                ledger.lastNumber(),
                venues,
                List.of(),
                true,
                false,
                false,
                atMicros,
                List.of(),
                restart.warning()));
    }

    public boolean archiveLost(long through, @Nullable List<String> venues, long atMicros) {
        if (through <= archiveLostThrough) {
            return false;
        }
        archiveLostThrough = through;
        String repeats = venues == null ? " repeating their submits would trade again, and" : "";
        String evidence = "some finished orders are in no archive, so" + repeats + " position limits do not count them";
        lost(0, 0, evidence, atMicros);
        if (venues != null) {
            listAgain(venues, atMicros);
        }
        return true;
    }

    private String whatMayBeMissing() {
        String since = restart.unchecked().isEmpty() || restart.lastEntryMicros() == 0
                ? ""
                : " from the " + (Math.max(0, restart.atMicros() - restart.lastEntryMicros()) / 1_000_000 + 1)
                        + " s before this start";
        return "Orders, cancels and fills" + since
                + " may be missing, and so may revoked keys, kill switches and other changes to the desk."
                + " Check those, then go on with: crossvenue admin unkill desk";
    }

    private long lists(String venue) {
        Checkpoint checkpoint = checkpoints.get(venue);
        return checkpoint == null ? 0 : checkpoint.lists();
    }
}
