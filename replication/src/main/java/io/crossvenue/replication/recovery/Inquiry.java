package io.crossvenue.replication.recovery;

import io.crossvenue.replication.Group;
import io.crossvenue.replication.log.Promises;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.peer.Redial;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Puts a question to all the other replicas, round after round, and notices when a link breaks. */
final class Inquiry {
    private final Group group;
    private final Set<Integer> excused;
    private final Consumer<NavigableMap<Integer, Standing>> onAnswers;
    private final List<Redial> redials = new ArrayList<>();
    private final Map<Integer, Link> links = new TreeMap<>();
    private final NavigableMap<Integer, Standing> answers = new TreeMap<>();
    private long round;
    private long claim;
    private Promises known;
    private boolean asking;
    private long breaks;

    /** @param excused routers that are not waited for unless they can be reached */
    Inquiry(Group group, Set<Integer> excused, Consumer<NavigableMap<Integer, Standing>> onAnswers) {
        this.group = group;
        this.known = Promises.none(group.routers().size());
        this.excused = excused;
        this.onAnswers = onAnswers;
    }

    void open(PeerPort port) {
        group.others()
                .forEach(router -> redials.add(
                        port.redial(router, group.service(Informant.SERVICE), group.loop(), new End(router))));
    }

    void close() {
        redials.forEach(Redial::stop);
    }

    void ask(long ownClaim, Promises heard) {
        round++;
        claim = ownClaim;
        known = heard;
        asking = true;
        answers.clear();
        links.values().forEach(this::ask);
        check();
    }

    /** How often a link has opened or closed. If that is the same after two rounds, the same processes answered both. */
    long breaks() {
        return breaks;
    }

    boolean isLinked(int router) {
        return links.containsKey(router);
    }

    /** The routers whose answers this round still needs. */
    List<Integer> awaited() {
        return group.others().stream()
                .filter(router -> asking
                        && !answers.containsKey(router)
                        && (links.containsKey(router) || !excused.contains(router)))
                .toList();
    }

    void check() {
        if (asking && awaited().isEmpty()) {
            asking = false;
            onAnswers.accept(new TreeMap<>(answers));
        }
    }

    private void ask(Link link) {
        link.send(new Question(round, claim, known.generation(group.rankOf(link.router()))).encode());
    }

    private final class End implements Link.Handler {
        private final int router;

        End(int router) {
            this.router = router;
        }

        @Override
        public void opened(Link link) {
            breaks++;
            links.put(router, link);
            ask(link);
        }

        @Override
        public void received(byte[] frame) {
            Answer answer = Answer.decode(frame, group.routers().size());
            if (answer.round() == round) {
                answers.put(router, answer.standing());
                check();
            }
        }

        @Override
        public void closed() {
            breaks++;
            links.remove(router);
            answers.remove(router);
            check();
        }
    }
}
