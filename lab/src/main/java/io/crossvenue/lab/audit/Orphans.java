package io.crossvenue.lab.audit;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders that left traces but were never acknowledged. Each needs a submit of its own whose outcome stayed unknown, and
 * whose terms its children kept to. Even then, its trader's stream should have told of it. Only the simulator's
 * traders surely have a cursor to resume it from.
 */
final class Orphans {
    private final List<Line> unknown = new ArrayList<>();
    private final IdentityHashMap<Line, Parent> explained = new IdentityHashMap<>();
    private final RunFacts run;
    private final Audit.Options options;
    private final Violations violations;

    Orphans(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.options = options;
        this.violations = violations;
    }

    void mayBeExplainedBy(Line submit) {
        unknown.add(submit);
    }

    /** Call it once every submit is known. */
    void add(Parent orphan) {
        if (!claim(orphan, new IdentityHashMap<>())) {
            String trace = orphan.children.isEmpty() ? "a report" : "child " + orphan.children.get(0);
            violations.add("orphan", orphan.id + " was never acknowledged, yet there is " + trace);
        } else if (run.outages.complete()
                && !orphan.children.isEmpty()
                && orphan.children.get(0).order.t < run.heardUntil()) {
            violations.add(
                    "order-untold", "a venue got " + orphan.children.get(0) + ", and no trader heard of its order");
        }
    }

    /** Takes a free submit, or else one whose holder can claim another. */
    private boolean claim(Parent orphan, Map<Line, Parent> contested) {
        List<Line> fitting =
                unknown.stream().filter(submit -> fits(orphan, submit)).toList();
        for (Line submit : fitting) {
            if (explained.putIfAbsent(submit, orphan) == null) {
                return true;
            }
        }
        for (Line submit : fitting) {
            Parent holder = explained.get(submit);
            if (holder != null && contested.putIfAbsent(submit, orphan) == null && claim(holder, contested)) {
                explained.put(submit, orphan);
                return true;
            }
        }
        return false;
    }

    private boolean fits(Parent orphan, Line submit) {
        if (!orphan.children.isEmpty() && !orphan.children.get(0).order.contract.equals(submit.contract)) {
            return false;
        }
        Violations wouldBe = new Violations();
        Promises.keepsToItsTerms(orphan, submit, options, wouldBe);
        return wouldBe.list().isEmpty();
    }
}
