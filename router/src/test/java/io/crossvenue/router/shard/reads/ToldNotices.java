package io.crossvenue.router.shard.reads;

import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.CallEnvelope;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.LinkedFront;
import io.crossvenue.router.call.MessageLink;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A front that reads, and notes what it is told. */
final class ToldNotices implements MessageLink<Notice> {
    static final long CALL = 1;

    final List<Notice> told = new ArrayList<>();

    Caller caller(Call query) {
        Call read = new Call.Read(0, DeskVersion.NONE, query);
        return new LinkedFront(this).caller(new CallEnvelope(CALL, "", DeskVersion.NONE, read));
    }

    @Override
    public int router() {
        return 0;
    }

    @Override
    public void send(Notice notice) {
        told.add(notice);
    }

    @Override
    public void send(Notice notice, byte[] encoded) {
        send(notice);
    }

    @Override
    public void sendLazily(Supplier<Notice> notice) {
        send(notice.get());
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
