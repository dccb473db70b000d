package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Line.Kind;
import java.util.List;
import java.util.stream.Stream;

/** The messages that waited on their way to a venue. To their router, that venue seemed to ignore them. */
final class HeldMessages {
    private final RunFacts run;

    /** By shard and venue, and by when the venue took each. */
    private final Timelines<List<String>, Line> taken = new Timelines<>();

    HeldMessages(RunFacts run) {
        this.run = run;
    }

    void add(Parent parent, Line submit) {
        Stream.concat(
                        parent.children.stream().map(child -> child.order),
                        parent.requests.stream().filter(line -> line.kind == Kind.CANCEL || line.kind == Kind.QUERY))
                .filter(message -> lastWait(submit, message.venue, message.t).length() > 0)
                .forEach(message -> taken.add(List.of(submit.shard, message.venue), message.t, message));
    }

    /** Whether enough had waited long enough for the order's shard to send the venue no child. Call it once all are added. */
    boolean seemedSilent(Line submit, String venue, long t) {
        Spans wait = lastWait(submit, venue, t);
        return t - wait.start() >= VenueFacts.SILENCE_MICROS
                && taken.within(
                                        List.of(submit.shard, venue),
                                        wait.start(),
                                        wait.end() + run.venue(venue).roundTripMicros())
                                .count()
                        >= VenueFacts.SILENCE_MESSAGES;
    }

    /** It goes on at that time, or ended too lately for an answer to have come. */
    private Spans lastWait(Line submit, String venue, long t) {
        return run.outages
                .ordersHeld(submit, venue)
                .meeting(t - run.venue(venue).roundTripMicros(), t + 1);
    }
}
