package io.crossvenue.replication.raft;

import io.crossvenue.replication.format.FormatException;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.crossvenue.replication.raft.ReplicaMessage.Append;
import io.crossvenue.replication.raft.ReplicaMessage.Appended;
import io.crossvenue.replication.raft.ReplicaMessage.Mismatch;
import io.crossvenue.replication.raft.ReplicaMessage.RequestVote;
import io.crossvenue.replication.raft.ReplicaMessage.TakeOver;
import io.crossvenue.replication.raft.ReplicaMessage.Vote;
import io.crossvenue.replication.raft.ReplicaMessage.VoteKind;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between our messages and MicroRaft's. */
final class MicroRaftTranslator {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private MicroRaftTranslator() {}

    static List<LogEntry> logEntries(Position base, List<RaftEntry> entries) {
        List<LogEntry> numbered = new ArrayList<>(entries.size());
        for (RaftEntry entry : entries) {
            numbered.add(MODELS.createLogEntryBuilder()
                    .setIndex(base.index() + numbered.size() + 1)
                    .setTerm(entry.term())
                    .setOperation(entry)
                    .build());
        }
        return numbered;
    }

    /**
     * Answers come with flow number 0, which MicroRaft never uses. It therefore waits for ever for the answer to its own
     * first append, and leaves the sending to {@link FollowerReplicator}.
     */
    static RaftMessage toMicroRaft(RaftMember sender, ReplicaMessage message, EntrySlabs slabs) {
        if (message instanceof Append m) {
            return MODELS.createAppendEntriesRequestBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setPreviousLogTerm(m.base().term())
                    .setPreviousLogIndex(m.base().index())
                    .setCommitIndex(m.commitIndex())
                    .setLogEntries(logEntries(
                            m.base(), m.entries().stream().map(slabs::keep).toList()))
                    .setQuerySequenceNumber(m.query())
                    .setFlowControlSequenceNumber(m.flow())
                    .build();
        } else if (message instanceof Appended m) {
            return MODELS.createAppendEntriesSuccessResponseBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setLastLogIndex(m.index())
                    .setQuerySequenceNumber(m.query())
                    .build();
        } else if (message instanceof Mismatch m) {
            return MODELS.createAppendEntriesFailureResponseBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setQuerySequenceNumber(m.query())
                    .build();
        } else if (message instanceof RequestVote m && m.kind() == VoteKind.PRE_VOTE) {
            return MODELS.createPreVoteRequestBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setLastLogTerm(m.last().term())
                    .setLastLogIndex(m.last().index())
                    .build();
        } else if (message instanceof RequestVote m) {
            return MODELS.createVoteRequestBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setLastLogTerm(m.last().term())
                    .setLastLogIndex(m.last().index())
                    .setSticky(m.kind() == VoteKind.ELECTION)
                    .build();
        } else if (message instanceof Vote m && m.preVote()) {
            return MODELS.createPreVoteResponseBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setGranted(m.granted())
                    .build();
        } else if (message instanceof Vote m) {
            return MODELS.createVoteResponseBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setGranted(m.granted())
                    .build();
        } else if (message instanceof TakeOver m) {
            return MODELS.createTriggerLeaderElectionRequestBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setLastLogTerm(m.last().term())
                    .setLastLogIndex(m.last().index())
                    .build();
        }
        throw new FormatException(message + " is out of place");
    }

    /** Null for the leader's appends and snapshots, which are not sent this way. */
    static @Nullable ReplicaMessage fromMicroRaft(RaftMessage message) {
        int term = message.getTerm();
        if (message instanceof AppendEntriesSuccessResponse m) {
            return new Appended(
                    term, m.getLastLogIndex(), m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesFailureResponse m) {
            return new Mismatch(
                    term, m.getExpectedNextIndex(), m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber());
        } else if (message instanceof PreVoteRequest m) {
            return new RequestVote(VoteKind.PRE_VOTE, term, new Position(m.getLastLogTerm(), m.getLastLogIndex()));
        } else if (message instanceof VoteRequest m) {
            return new RequestVote(
                    m.isSticky() ? VoteKind.ELECTION : VoteKind.HANDOVER,
                    term,
                    new Position(m.getLastLogTerm(), m.getLastLogIndex()));
        } else if (message instanceof PreVoteResponse m) {
            return new Vote(true, term, m.isGranted());
        } else if (message instanceof VoteResponse m) {
            return new Vote(false, term, m.isGranted());
        }
        return null;
    }
}
