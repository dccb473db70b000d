package io.crossvenue.router.front;

import static io.crossvenue.core.session.StreamPosition.FROM_NOW;
import static io.crossvenue.core.session.StreamPosition.openingSince;
import static io.crossvenue.router.archive.Finished.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.virtual.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream over two shards, last seen at versions 500 and 700. The second never answers. */
class OrderStreamTest implements Front.StreamListener {
    private final Shard answering = new Shard(500);
    private final Shard silent = new Shard(700);
    private final List<List<Long>> cursors = new ArrayList<>();

    @Test
    void everyCursorHasARealPositionOnAShardThatHasYetToAnswer() {
        open();

        answering.tell(new Notice.Changes(0, range(1, 2), 510, false));

        assertThat(cursors)
                .containsExactly(
                        List.of(openingSince(500), openingSince(700)),
                        List.of(openingSince(500), openingSince(700)),
                        List.of(510L, openingSince(700)));
        assertThat(silent.asked).containsExactly(new Call.Follow("ann", openingSince(700), 700, 700));
    }

    @Test
    void anOldCursorThatLeftAShardOutIsOwedAllThatEndedThere() {
        open(400L, FROM_NOW);

        assertThat(cursors).containsExactly(List.of(400L, openingSince(0)));
        assertThat(silent.asked).containsExactly(new Call.Follow("ann", openingSince(0), 0, 0));
        assertThat(answering.asked).containsExactly(new Call.Follow("ann", 400, 0, 400));
    }

    @Test
    void aLongOpeningAsksForNothingThatEndedBeforeIt() {
        open();

        answering.tell(new Notice.Changes(0, range(1, 1), 10, true));

        assertThat(answering.asked).last().isEqualTo(new Call.Follow("ann", 10, 500, 10));
        assertThat(cursors).containsOnly(List.of(openingSince(500), openingSince(700)));
    }

    private void open(Long... from) {
        StreamHold hold = new StreamHold(new World(1).machine("router").start().newLoop("api"), AnswerOptions.DEFAULT);
        new OrderStream("ann", List.of(answering, silent), List.of(from), hold, this);
    }

    @Override
    public void opened(Cursor at) {
        cursors.add(at.positions());
    }

    @Override
    public void changed(Order order, Cursor after) {
        cursors.add(after.positions());
    }

    @Override
    public void live(Cursor at) {
        throw new AssertionError("a shard has yet to answer");
    }

    private record Shard(long seenVersion, List<Call.Follow> asked, List<ShardReads.Follower> followers)
            implements OrderStream.Source {
        Shard(long seenVersion) {
            this(seenVersion, new ArrayList<>(), new ArrayList<>());
        }

        @Override
        public Runnable follow(Call.Follow follow, long version, ShardReads.Follower follower) {
            asked.add(follow);
            followers.add(follower);
            return () -> {};
        }

        void tell(Notice.Changes changes) {
            followers.get(followers.size() - 1).changes(changes);
        }
    }
}
