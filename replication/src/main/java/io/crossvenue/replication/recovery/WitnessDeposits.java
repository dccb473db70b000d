package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.log.WitnessNote;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.peer.Redial;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica that is being stopped leave its witness with one peer, and fetch it after a reboot. The witness is moved
 * and never copied: the replica retires its own before it sends it, and the keeper gives it back to one asker, which takes it once. So
 * while a deposit exists, its life has promised nothing since. journal/planned-stops.md has the proof.
 */
public final class WitnessDeposits {
    private static final String SERVICE = "deposit";

    /** The answer if there is no deposit, or if one has been taken. */
    private static final byte[] WORD = {0};

    private final ReplicaGroup group;
    private final PeerPort port;
    private final Witness witness;
    private final List<Redial> asking = new ArrayList<>();
    private long askingName;

    /** @param asker the name under which it was first asked for, or 0 */
    private record Deposit(Witness.Testimony testimony, long asker) {
        static @Nullable Deposit in(WitnessNote note) {
            return note.read(from -> new Deposit(
                    Witness.Testimony.decode(BinaryFields.bytes(from)), from.hasRemaining() ? from.getLong() : 0));
        }

        void put(WitnessNote note) {
            byte[] bytes = testimony.encode();
            note.write(Integer.BYTES + bytes.length + Long.BYTES, to -> {
                BinaryFields.putBytes(to, bytes);
                to.putLong(asker);
            });
        }
    }

    public WitnessDeposits(ReplicaGroup group, PeerPort port, Witness witness) {
        this.group = group;
        this.port = port;
        this.witness = witness;
    }

    public void serve() {
        port.serve(group.service(SERVICE), group.loop(), () -> new Errand(null, this::keep, () -> {}));
    }

    /** Call it once the own witness is retired. It is sent only once, since a repeat could arrive after it has been used. */
    public void leave(int keeper, Witness.Testimony testimony, Runnable done) {
        port.dial(
                keeper,
                group.service(SERVICE),
                group.loop(),
                new Errand(testimony.encode(), (link, taken) -> link.close(), done));
    }

    /**
     * Asks every peer, as soon as it is in reach, until {@link #stopAsking}. An answer can be lost, so the keeper repeats it to
     * the same name. That name outlasts the process, and is given up with the first answer that arrives.
     */
    public void askBack(Consumer<Witness.Testimony> found) {
        if (group.others().isEmpty()) {
            return;
        }
        if (askingName == 0) {
            Long inherited = nameNote().read(ByteBuffer::getLong);
            askingName =
                    inherited != null ? inherited : group.host().newRandom().nextLong() | 1;
        }
        long name = askingName;
        nameNote().write(Long.BYTES, to -> to.putLong(name));
        BiConsumer<Link, byte[]> answered = (link, frame) -> {
            if (frame.length > WORD.length && askingName == name) {
                askingName = 0;
                nameNote().delete();
                found.accept(Witness.Testimony.decode(frame));
            }
        };
        byte[] request = BinaryFields.write(Long.BYTES, to -> to.putLong(name));
        for (int router : group.others()) {
            asking.add(
                    port.redial(router, group.service(SERVICE), group.loop(), new Errand(request, answered, () -> {})));
        }
        Deposit held = Deposit.in(noteOf(witness, group.self()));
        if (held != null) {
            noteOf(witness, group.self()).delete();
            found.accept(held.testimony);
        }
    }

    /** Makes this router the keeper of a deposit that has come back unused, for its next start. */
    public void hold(Witness.Testimony testimony) {
        new Deposit(testimony, 0).put(noteOf(witness, group.self()));
    }

    public void stopAsking() {
        asking.forEach(Redial::stop);
        asking.clear();
        nameNote().delete();
    }

    /** For a keeper that takes a recovery's claim, or makes one. A depositor may answer it too, and must not go back to before that. */
    public static void dropAll(ReplicaGroup group, Witness keepers) {
        group.routers().forEach(router -> noteOf(keepers, router).delete());
    }

    private void keep(Link link, byte[] frame) {
        WitnessNote note = noteOf(witness, link.router());
        if (frame.length > Long.BYTES) {
            new Deposit(Witness.Testimony.decode(frame), 0).put(note);
            link.send(WORD);
            return;
        }
        long asker = BinaryFields.parse(ByteBuffer.wrap(frame), ByteBuffer::getLong);
        Deposit kept = Deposit.in(note);
        if (kept != null && kept.asker == 0) {
            kept = new Deposit(kept.testimony, asker);
            kept.put(note);
        }
        link.send(kept != null && kept.asker == asker ? kept.testimony.encode() : WORD);
    }

    private WitnessNote nameNote() {
        return witness.note("asker");
    }

    private static WitnessNote noteOf(Witness keepers, int router) {
        return keepers.note("deposit-" + router);
    }
}
