package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.HistoryState.Checkpoint;
import io.crossvenue.core.ledger.HistoryState.Restart;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.GrowingList;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a ledger that tells whether its log is whole. Children and cancels commit before they leave, so any that a
 * venue knows and the log does not were forgotten. A loss stops trading until the desk's kill switch is turned off.
 */
public final class HistoryIntegrity {
    /** With an operator's name, the author of the revision that follows their pull. No trader's name has a space. */
    public static final String PULL_BY = "pull by ";

    /** A shard may find a pull's cancel after the pull's revision was made, and before it has copied that. */
    private static final long COPY_LAG_MICROS = 10_000_000;

    /** A cancel that an earlier release sent may still be on its way during the first list. */
    private static final int LISTS_TO_TRUST_CANCELS = 2;

    private final Ledger ledger;
    private final Map<String, Checkpoint> checkpoints = new TreeMap<>();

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

    HistoryIntegrity(Ledger ledger, HistoryState state) {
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
        state.cancels().forEach(this::remember);
    }

    HistoryState state() {
        return new HistoryState(
                beganMicros,
                earlierReleaseThrough,
                List.copyOf(checkpoints.values()),
                restart,
                lossSerial,
                lostThrough,
                loss,
                cancels.values().stream().flatMap(List::stream).toList(),
                archiveLostThrough,
                lastLossMicros,
                mayBePull);
    }

    public long beganMicros() {
        return beganMicros;
    }

    public @Nullable Checkpoint checkpoint(String venue) {
        return checkpoints.get(venue);
    }

    public Restart restart() {
        return restart;
    }

    public long lostThrough() {
        return lostThrough;
    }

    /** When a loss was last declared, or 0. */
    public long lastLossMicros() {
        return loss != null && mayBePull ? loss.atMicros() : lastLossMicros;
    }

    /** What was lost, what may be missing and how to go on. Empty unless that has stopped trading. */
    public String loss() {
        return loss == null ? "" : loss.text();
    }

    /** Whether the order is from before a restart, and may have a past at this venue that the log lacks. */
    public boolean awaits(Order order, String venue) {
        return order.number() <= restart.ordersThrough() && restart.unchecked().contains(venue);
    }

    /** Whether the order may send nothing yet, because the shard is closed or a venue that it could have used is awaited. */
    public boolean holds(Order order) {
        if (order.number() > restart.ordersThrough()
                || (!restart.closed() && restart.unchecked().isEmpty())) {
            return false;
        }
        Contract contract = ledger.desk().contract(order.key().contract());
        return restart.closed()
                || restart.awaited().stream()
                        .anyMatch(venue -> order.terms().options().allows(venue)
                                && (contract == null || contract.on(venue) != null));
    }

    /** An order's stop stands for the cancels of all its children. */
    public boolean cancelLogged(Order order, String childId) {
        return order.stop() != null
                || order.isFinal()
                || cancels.getOrDefault(order.id(), List.of()).contains(childId);
    }

    /** Whether the release that placed the order could have cancelled its child there without an entry. */
    public boolean cancelMayBeUnlogged(Order order, String venue) {
        return order.number() <= earlierReleaseThrough && lists(venue) < LISTS_TO_TRUST_CANCELS;
    }

    boolean apply(Command.OfHistory command, long atMicros) {
        if (command instanceof Command.CancelChild cancel) {
            return cancel(cancel);
        } else if (command instanceof Command.BeginChecks begin) {
            return begin(begin);
        } else if (command instanceof Command.Restarted restarted) {
            return restarted(restarted, atMicros);
        } else if (command instanceof Command.ArchiveLost archive) {
            return archiveLost(archive.through(), atMicros);
        } else if (command instanceof Command.Listed listed) {
            return listed(listed);
        } else if (command instanceof Command.Reopened) {
            return restart.closed() && moveOn(restart.reopened());
        } else if (command instanceof Command.Waive waive) {
            return waive(waive, atMicros);
        } else if (command instanceof Command.UnloggedCancel cancel) {
            return unlogged(cancel, atMicros);
        }
        return lost((Command.HistoryLost) command, atMicros);
    }

    /** A cancel is remembered only until its child has ended. */
    void changed(Order order) {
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
    void revised(Desk before, Revision revision) {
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

    private void goOn() {
        loss = null;
        mayBePull = false;
    }

    private boolean cancel(Command.CancelChild cancel) {
        Order order = ledger.orders().byNumber(cancel.order());
        if (order == null || cancelLogged(order, cancel.childId()) || !isLive(order, cancel.childId())) {
            return false;
        }
        remember(cancel.childId());
        return true;
    }

    private void remember(String childId) {
        cancels.merge(OrderIds.parentOf(childId), List.of(childId), (others, one) -> GrowingList.plus(others, childId));
    }

    private static boolean isLive(Order order, String childId) {
        Child child = order.child(childId);
        return child != null && !child.state().ended();
    }

    private boolean begin(Command.BeginChecks begin) {
        if (beganMicros != 0) {
            return false;
        }
        beganMicros = Math.max(1, begin.sinceMicros());
        earlierReleaseThrough = ledger.lastNumber();
        return true;
    }

    private boolean restarted(Command.Restarted restarted, long atMicros) {
        if (restarted.serial() <= restart.serial()) {
            return false;
        }
        long lastEntryMicros = restart.unchecked().isEmpty() ? restarted.lastEntryMicros() : restart.lastEntryMicros();
        restart = new Restart(
                restarted.serial(),
                atMicros,
                lastEntryMicros,
                ledger.lastNumber(),
                restarted.venues(),
                List.of(),
                restarted.closed(),
                restarted.copied() || restart.copied());
        return true;
    }

    private boolean listed(Command.Listed listed) {
        String venue = listed.venue();
        checkpoints.put(venue, new Checkpoint(venue, listed.throughMicros(), lists(venue) + 1));
        if (restart.unchecked().contains(venue)) {
            moveOn(restart.listedBy(venue));
        }
        return true;
    }

    /** The venue stays unchecked, so its list is still read first when it is back. */
    private boolean waive(Command.Waive waive, long atMicros) {
        if (!restart.awaited().contains(waive.venue())) {
            return false;
        }
        ledger.alert(new Note(
                atMicros,
                waive.by(),
                "orders no longer wait for " + waive.venue() + " to list its children. It may hold a forgotten one"));
        return moveOn(restart.waiving(waive.venue()));
    }

    private boolean moveOn(Restart next) {
        restart = next;
        ledger.rulesChanged();
        return true;
    }

    /** No open order can be trusted, since its cancel or amendment may be among what was lost. */
    private boolean lost(Command.HistoryLost lost, long atMicros) {
        if (lost.serial() != 0 && lost.serial() <= lossSerial) {
            return false;
        }
        lossSerial = Math.max(lossSerial, lost.serial());
        ledger.skipTo(lost.order());
        lostThrough = ledger.lastNumber();
        lastLossMicros = atMicros;
        if (loss == null || mayBePull) {
            mayBePull = false;
            stopTrading(
                    "history was lost, so trading has stopped and open orders are cancelled: " + lost.evidence() + ". ",
                    atMicros);
        }
        return true;
    }

    /** It leaves {@code lostThrough} as it is, so that a forgotten child is still declared as a loss. */
    private boolean unlogged(Command.UnloggedCancel cancel, long atMicros) {
        if (loss != null) {
            return false;
        }
        mayBePull = true;
        stopTrading(
                "trading has stopped and open orders are cancelled: " + cancel.venue() + " cancelled "
                        + cancel.childId()
                        + " at the desk's request, and the log has no such cancel. After an admin pull that is expected,"
                        + " and this clears once that router is back. Otherwise a backup was restored. ",
                atMicros);
        return true;
    }

    private void stopTrading(String why, long atMicros) {
        loss = new Note(atMicros, "shard " + ledger.ids().shard(), why + whatMayBeMissing());
        ledger.alert(loss);
        ledger.sweeper().lost(loss.by(), atMicros);
        ledger.rulesChanged();
    }

    private boolean archiveLost(long through, long atMicros) {
        if (through <= archiveLostThrough) {
            return false;
        }
        archiveLostThrough = through;
        String evidence = "some finished orders are in no archive, so repeating their submits would trade again,"
                + " and position limits do not count them";
        return lost(new Command.HistoryLost(0, 0, evidence), atMicros);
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
