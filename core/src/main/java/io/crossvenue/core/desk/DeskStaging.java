package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.List;
import java.util.stream.Stream;

/**
 * The slices so far of a change, or of a whole desk, that is too large for one log entry. They have no effect until a
 * later command uses them all. It is stored.
 *
 * @param token names the job that they belong to
 */
public record DeskStaging(long token, List<DeskChange> slices) {
    public static final DeskStaging NONE = new DeskStaging(0, List.of());

    /** A first slice displaces any other job. A repeat of a slice changes nothing. */
    public DeskStaging plus(long job, int index, DeskChange slice) {
        if (job == token && index < slices.size()) {
            return this;
        } else if (index == 0) {
            return new DeskStaging(job, List.of(slice));
        }
        require(job, index);
        return new DeskStaging(
                job, Stream.concat(slices.stream(), Stream.of(slice)).toList());
    }

    public DeskChange joined(long job, int count) {
        require(job, count);
        return DeskChanges.join(slices);
    }

    private void require(long job, int count) {
        if (job != token || count != slices.size()) {
            throw new Refusal(Refusal.Kind.CONFLICT, "another large change to the desk came in between");
        }
    }
}
