package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import java.util.List;
import java.util.stream.Collectors;

/** A change that only some shards have committed. The others get one to the desk by themselves, and any other by its repeat. */
public final class PartlySaved extends Refusal {
    private static final long serialVersionUID = 1;

    private final transient List<Integer> with;
    private final transient List<Integer> without;

    PartlySaved(List<Integer> with, List<Integer> without, String why) {
        super(
                RefusalCode.PARTLY_SAVED,
                "the change is saved, and in force on " + named(with) + ", but not yet on " + named(without) + ": "
                        + why);
        this.with = with;
        this.without = without;
    }

    public List<Integer> shardsWithIt() {
        return with;
    }

    public List<Integer> shardsWithoutIt() {
        return without;
    }

    private static String named(List<Integer> shards) {
        return shards.stream()
                .map(String::valueOf)
                .collect(Collectors.joining(", ", shards.size() == 1 ? "shard " : "shards ", ""));
    }
}
