package io.crossvenue.router.shard.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Whether a shard has anything left at a venue. Its kill switch is on, so no child can be added, and the search may take many
 * turns. Children come first, since positions stand still only once they have all settled.
 */
public final class VenueRetirementCheck {

    private final LeaderTerm term;
    private final Caller caller;
    private final String venue;

    private VenueRetirementCheck(LeaderTerm term, Caller caller, String venue) {
        this.term = term;
        this.caller = caller;
        this.venue = venue;
    }

    public static void answer(LeaderTerm term, Caller caller, String venue) {
        new VenueRetirementCheck(term, caller, venue).start();
    }

    private void start() {
        ahead().positions().requireComplete();
        if (!ahead().desk().venueKilled(venue)) {
            refuse("its kill switch is off; run: crossvenue admin kill venue " + venue);
        } else if (ahead().history().restart().awaited().contains(venue)) {
            refuse(
                    "it has yet to list its children since the last start; to go on without that, run: crossvenue admin waive "
                            + venue);
        } else {
            search(
                    ahead().orders().open().toList(),
                    this::unsettledChild,
                    () -> search(
                            List.copyOf(ahead().followUps().strays().values()),
                            this::liveStray,
                            () -> search(
                                    ahead().desk().contracts(),
                                    contract -> unpaid(contract.name()),
                                    () -> search(
                                            ahead().desk().ends().retired(),
                                            retired -> unpaid(retired.contract()),
                                            () -> term.tellWhenCommitted(caller, new Notice.Saved(caller.id()))))));
        }
    }

    private Optional<String> unsettledChild(Order order) {
        return order.unsettledChildren().stream()
                .filter(child -> child.venue().equals(venue))
                .map(child -> "child " + child.id() + " is unsettled; wait for it, or settle it by hand")
                .findFirst();
    }

    private Optional<String> liveStray(Stray stray) {
        return Optional.of(stray)
                .filter(each -> each.mayRest() && each.child().venue().equals(venue))
                .map(each -> "child " + each.child().id() + " may be live");
    }

    private Optional<String> unpaid(String contract) {
        return ahead().positions()
                .unpaidOn(venue, contract, ahead().desk().ends().lastResults(contract))
                .map(held -> held + " there; close it, resolve the contract, or take it out with 'admin adjust'");
    }

    private <T> void search(Collection<T> rows, Function<T, Optional<String>> obstacle, Runnable ifNone) {
        Iterator<T> rest = rows.iterator();
        term.inSlices(() -> {
            if (!rest.hasNext()) {
                ifNone.run();
                return false;
            }
            Optional<String> found = obstacle.apply(rest.next());
            found.ifPresent(this::refuse);
            return found.isEmpty();
        });
    }

    private void refuse(String why) {
        term.whenCommitted(
                () -> caller.refuse(new Refusal(Refusal.Kind.CONFLICT, venue + " cannot retire while " + why)));
    }

    private Ledger ahead() {
        return term.leader.ahead();
    }
}
