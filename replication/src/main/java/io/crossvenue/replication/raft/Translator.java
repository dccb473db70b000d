package io.crossvenue.replication.raft;

import io.crossvenue.replication.format.MalformedException;
import io.crossvenue.replication.log.Entry;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.raft.Message.Append;
import io.crossvenue.replication.raft.Message.Appended;
import io.crossvenue.replication.raft.Message.Ballot;
import io.crossvenue.replication.raft.Message.Mismatch;
import io.crossvenue.replication.raft.Message.Poll;
import io.crossvenue.replication.raft.Message.TakeOver;
import io.crossvenue.replication.raft.Message.Vote;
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
final class Translator {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private Translator() {}

    static List<LogEntry> logEntries(Position base, List<Entry> entries) {
        List<LogEntry> numbered = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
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
     * first append, and leaves the sending to {@link Feeder}.
     */
    static RaftMessage toMicroRaft(Member sender, Message message) {
        if (message instanceof Append m) {
            return MODELS.createAppendEntriesRequestBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setPreviousLogTerm(m.base().term())
                    .setPreviousLogIndex(m.base().index())
                    .setCommitIndex(m.commitIndex())
                    .setLogEntries(logEntries(m.base(), m.entries()))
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
        } else if (message instanceof Ballot m && m.poll() == Poll.TRIAL) {
            return MODELS.createPreVoteRequestBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setLastLogTerm(m.last().term())
                    .setLastLogIndex(m.last().index())
                    .build();
        } else if (message instanceof Ballot m) {
            return MODELS.createVoteRequestBuilder()
                    .setSender(sender)
                    .setTerm(m.term())
                    .setLastLogTerm(m.last().term())
                    .setLastLogIndex(m.last().index())
                    .setSticky(m.poll() == Poll.ELECTION)
                    .build();
        } else if (message instanceof Vote m && m.trial()) {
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
        throw new MalformedException(message + " is out of place");
    }

    /** Null for the leader's appends and snapshots, which are not sent this way. */
    static @Nullable Message fromMicroRaft(RaftMessage message) {
        int term = message.getTerm();
        if (message instanceof AppendEntriesSuccessResponse m) {
            return new Appended(
                    term, m.getLastLogIndex(), m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesFailureResponse m) {
            return new Mismatch(
                    term, m.getExpectedNextIndex(), m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber());
        } else if (message instanceof PreVoteRequest m) {
            return new Ballot(Poll.TRIAL, term, new Position(m.getLastLogTerm(), m.getLastLogIndex()));
        } else if (message instanceof VoteRequest m) {
            return new Ballot(
                    m.isSticky() ? Poll.ELECTION : Poll.HANDOVER,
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
