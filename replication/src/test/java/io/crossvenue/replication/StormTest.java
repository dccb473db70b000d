package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.crossvenue.platform.Host;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/**
 * For a longer campaign, pass {@code -Dseeds=5000}, and {@code -DfirstSeed=N} to start elsewhere or replay one.
 *
 * <p>{@code -DfuzzRounds=300000} likewise lengthens the fuzzing of the parsers.
 */
@Tag("slow")
class StormTest {
    private static final String[] REACHED_BY_ALL = Stream.of(
                    ReplicationEvent.TORN_TAIL_CUT,
                    ReplicationEvent.LOG_DAMAGED,
                    ReplicationEvent.DISK_BEHIND_WITNESS,
                    ReplicationEvent.RECOVERED_PEER_LOG,
                    ReplicationEvent.SNAPSHOT_FETCHED,
                    ReplicationEvent.FOLLOWER_REWOUND,
                    ReplicationEvent.LOG_RELAYED,
                    ReplicationEvent.LEADER_PROCESS_SILENT,
                    ReplicationEvent.PEER_MOVED,
                    ReplicationEvent.DISK_FAILED,
                    ReplicationEvent.HANDED_OVER)
            .map(Host::nameOf)
            .toArray(String[]::new);

    private final Logger microRaft = (Logger) LoggerFactory.getLogger("io.microraft");
    /** MicroRaft logs what its handlers throw, its own assertions included, and carries on. */
    private final ListAppender<ILoggingEvent> swallowed = new ListAppender<>();

    @BeforeEach
    void listen() {
        swallowed.start();
        microRaft.addAppender(swallowed);
    }

    @AfterEach
    void stopListening() {
        microRaft.detachAppender(swallowed);
    }

    @Test
    void noFaultLosesACommittedEntryAndAllAgreeOnceTheFaultsStop() {
        assertThat(play(Storm.Kind.ANY)).containsKeys(REACHED_BY_ALL);
    }

    @Test
    void withOneOfFiveDeadForGoodNoOperatorIsEverNeeded() {
        assertThat(play(Storm.Kind.ONE_OF_FIVE_DEAD))
                .containsKeys(REACHED_BY_ALL)
                .containsKey(Host.nameOf(ReplicationEvent.RECOVERED_FROM_A_MAJORITY));
    }

    @Test
    void noWordFromAnEarlierLifeCommitsAnEntryThatIsThenLost() {
        assertThat(play(Storm.Kind.HAUNTED_FIVE)).containsKey(Host.nameOf(ReplicationEvent.RECOVERED_FROM_A_MAJORITY));
    }

    private Map<String, Long> play(Storm.Kind kind) {
        long first = Long.getLong("firstSeed", 0);
        Map<String, Long> counts = new TreeMap<>();
        LongStream.range(first, first + Long.getLong("seeds", 60)).forEach(seed -> {
            assertThatCode(() -> new Storm(seed, kind)
                            .run()
                            .counts()
                            .forEach((event, count) -> counts.merge(event, count, Long::sum)))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
            assertThat(swallowed.list).as("seed %d", seed).isEmpty();
        });
        return counts;
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(new Storm(3, Storm.Kind.ANY).run().fingerprint())
                .isEqualTo(new Storm(3, Storm.Kind.ANY).run().fingerprint());
    }
}
