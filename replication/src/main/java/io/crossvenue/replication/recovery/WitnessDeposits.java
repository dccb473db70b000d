package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.log.WitnessNote;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.peer.Redial;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica that is being stopped leave its witness with one peer, and fetch it after a reboot. The witness is moved
 * and never copied: the replica retires its own before it sends it, and the keeper deletes it before it gives it back. So
 * while a deposit exists, its life has promised nothing since. journal/planned-stops.md has the proof.
 */
public final class WitnessDeposits {
    private static final String SERVICE = "deposit";

    /** A request for the deposit, and the answer if there is none, or if one has been taken. */
    private static final byte[] WORD = {0};

    private final ReplicaGroup group;
    private final PeerPort port;
    private final Witness witness;
    private final List<Redial> asking = new ArrayList<>();

    public WitnessDeposits(ReplicaGroup group, PeerPort port, Witness witness) {
        this.group = group;
        this.port = port;
        this.witness = witness;
    }

    public void serve() {
        port.serve(group.service(SERVICE), group.loop(), () -> new Errand(null, this::keep, () -> {}));
    }

    /** A peer to leave the witness with. Empty if enough others are in reach to recover from, or too few to trade with. */
    public Optional<Integer> keeper() {
        List<Integer> inReach = group.others().stream().filter(port::hears).toList();
        return inReach.size() == group.majority() - 1 && !witness.isLasting()
                ? inReach.stream().findFirst()
                : Optional.empty();
    }

    /** Call it once the own witness is retired. It is sent only once, since a repeat could arrive after it has been used. */
    public void leave(int keeper, Witness.Testimony testimony, Runnable done) {
        port.dial(
                keeper,
                group.service(SERVICE),
                group.loop(),
                new Errand(testimony.encode(), (link, taken) -> link.close(), done));
    }

    /** Asks every peer, as soon as it is in reach, until {@link #stopAsking}. */
    public void askBack(Consumer<Witness.Testimony> found) {
        for (int router : group.others()) {
            asking.add(port.redial(
                    router,
                    group.service(SERVICE),
                    group.loop(),
                    new Errand(
                            WORD,
                            (link, frame) -> {
                                if (frame.length > WORD.length) {
                                    found.accept(Witness.Testimony.decode(frame));
                                }
                            },
                            () -> {})));
        }
    }

    public void stopAsking() {
        asking.forEach(Redial::stop);
        asking.clear();
    }

    /** For a keeper that takes a recovery's claim, or makes one. A depositor may answer it too, and must not go back to before that. */
    public static void dropAll(ReplicaGroup group, Witness keepers) {
        group.others().forEach(router -> noteOf(keepers, router).delete());
    }

    private void keep(Link link, byte[] frame) {
        WitnessNote note = noteOf(witness, link.router());
        if (frame.length > WORD.length) {
            note.write(Integer.BYTES + frame.length, to -> BinaryFields.putBytes(to, frame));
            link.send(WORD);
        } else {
            byte[] kept = note.read(BinaryFields::bytes);
            note.delete();
            link.send(kept == null ? WORD : kept);
        }
    }

    private static WitnessNote noteOf(Witness keepers, int router) {
        return keepers.note("deposit-" + router);
    }

    private static final class Errand implements Link.Handler {
        private final byte @Nullable [] first;
        private final BiConsumer<Link, byte[]> onFrame;
        private final Runnable onClosed;
        private @Nullable Link link;

        Errand(byte @Nullable [] first, BiConsumer<Link, byte[]> onFrame, Runnable onClosed) {
            this.first = first;
            this.onFrame = onFrame;
            this.onClosed = onClosed;
        }

        @Override
        public void opened(Link opened) {
            link = opened;
            if (first != null) {
                opened.send(first);
            }
        }

        @Override
        public void received(byte[] frame) {
            onFrame.accept(Objects.requireNonNull(link), frame);
        }

        @Override
        public void closed() {
            onClosed.run();
        }
    }
}
