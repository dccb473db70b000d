package io.crossvenue.outside.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How often one promise was put to the test, and where it broke. */
public final class Tally {
    private static final int EXAMPLES_MAX = 5;

    private final List<String> examples = new ArrayList<>();
    private final boolean timed;
    private long checked;
    private long failed;

    Tally(boolean timed) {
        this.timed = timed;
    }

    /** For what a machine that is slow enough could break. Only a timed check judges it. */
    void expectInTime(boolean held, String otherwise, Object... evidence) {
        if (timed) {
            expect(held, otherwise, evidence);
        }
    }

    /** The evidence is printed only for a failure, so it is given as objects and not as text. */
    void expect(boolean held, String otherwise, Object... evidence) {
        checked++;
        if (!held && failed++ < EXAMPLES_MAX) {
            examples.add(
                    otherwise + ": " + Stream.of(evidence).map(String::valueOf).collect(Collectors.joining("; ")));
        }
    }

    public String verdict() {
        if (failed > 0) {
            return "BROKEN";
        }
        return checked == 0 ? "untested" : "held";
    }

    public long checked() {
        return checked;
    }

    public long failed() {
        return failed;
    }

    public List<String> examples() {
        return List.copyOf(examples);
    }
}
