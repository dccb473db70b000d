package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueEvent;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * In some seeds an operator pays out a venue's positions and retires it, while leaders are killed. The venue then goes away and
 * every router loses power. The desk must open without it, and with no waiver.
 */
record VenueRetirement(AfterTrading after) {

    /** What happened. */
    enum Happening {
        VENUE_RETIRED
    }

    private static final double SHARE_OF_SEEDS = 0.15;

    /** Call it last, since it closes every contract. */
    void perhapsRetire(Violations violations) {
        RandomGenerator random = new SplittableRandom(after.scenario().seed() ^ "retired venue".hashCode()).split();
        if (random.nextDouble() >= SHARE_OF_SEEDS || after.scenario().venues().size() < 2 || !after.isOpen()) {
            return;
        }
        SimCluster cluster = after.cluster();
        String venue = after.anyVenue(random);
        after.tell("retiring " + venue);
        String[] obstacle = {""};
        int[] killsLeft = {2};
        boolean retired = after.eventually(() -> {
            if (cluster.routers.stream()
                    .map(SimRouter::running)
                    .allMatch(running -> running != null
                            && running.front.desk().retiredVenues().contains(venue))) {
                return true;
            }
            SimRouter asked = cluster.routers.get(random.nextInt(cluster.routers.size()));
            Channel.callOnce(
                    after.desk(), asked, front -> nextStep(front, venue), done -> {}, why -> obstacle[0] = why);
            if (random.nextBoolean() && killsLeft[0]-- > 0) {
                after.world().runFor(Duration.ofMillis(random.nextInt(20)));
                cluster.leader(random.nextInt(cluster.shards())).kill().run();
            }
            return false;
        });
        if (!retired) {

            // Only an operator can settle a child at a venue whose "not found" proves nothing.
            if (!(after.scenario().mayLeaveOrdersPaused() && obstacle[0].contains("while child"))) {
                violations.add("not-recovered", venue + " could not be retired: " + obstacle[0]);
            }
            return;
        }
        after.world().count(Happening.VENUE_RETIRED);
        cluster.play(venue, new VenueEvent.Cut(3_600.0));
        after.world().runFor(Duration.ofMillis(random.nextInt(500)));
        SimCluster.each(cluster.routers, SimRouter::powerOff).run();
        after.world().runFor(AfterTrading.MOMENT);
        if (!after.eventually(after::isOpen)) {
            violations.add("not-recovered", "after a power cut, the desk waits although " + venue + " has retired");
        }
    }

    private static CompletableFuture<Desk> nextStep(Front front, String venue) {
        Desk desk = front.desk();
        VenueTerms terms = desk.venue(venue);
        List<Payout> unpaid = desk.contracts().stream()
                .filter(contract -> desk.ends().resolution(contract.name()).on(venue) == null)
                .map(contract -> new Payout(contract.name(), venue, 0, false, 0))
                .toList();
        if (terms == null) {
            return front.confirmDesk();
        } else if (!desk.venueKilled(venue)) {
            return front.change(SimCluster.OPERATOR, new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, venue), true));
        } else if (!unpaid.isEmpty()) {
            return front.change(SimCluster.OPERATOR, new DeskChange.Resolve(unpaid));
        }
        DeskChange retire = new DeskChange.PutVenues(List.of(terms.retiring()));
        return front.checkVenueRetirement(venue)
                .thenCompose(idle -> front.change(
                        SimCluster.OPERATOR, DeskChange.IfNotEditedSince.guarding(desk.version(), retire)));
    }
}
