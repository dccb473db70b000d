package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The audit trail's records of one operation's requests, from their arrival until the router knows their answers and senders. */
final class RequestRecords {
    private static final HttpAnswer UNANSWERED =
            new Problem(RefusalCode.OUTCOME_UNKNOWN, "the router stopped before it answered").answer();
    private static final String HTTP = "http";
    private static final long LOOK_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int LOOKS_MAX = 1_200;

    /** Anyone can send a request whose key cannot be checked. */
    private static final int WAITING_BYTES_MAX = 1 << 20;

    private final ApiThread apiThread;
    private final String operationId;
    private final boolean keepsDetail;
    private int waitingBytes;

    RequestRecords(ApiThread apiThread, String operationId, boolean keepsDetail) {
        this.operationId = operationId;
        this.keepsDetail = keepsDetail;
        this.apiThread = apiThread;
    }

    /** A request that has been read as far as it will be. */
    final class Open {
        private final String method;
        private final String uri;
        private final byte[] body;
        private final long arrivedMicros;
        private final String usedKey;
        private final String address;
        private final String keyHash;

        /** It still has a key that the request revokes. */
        private final Desk deskOnArrival;

        private final String senderOnArrival;
        private final Consumer<AuditEntry> finish;
        private HttpAnswer answer = UNANSWERED;

        Open(String method, String uri, byte[] body, long arrivedNs, Desk desk, String keyHash, ConnectionWatch from) {
            this.method = method;
            this.uri = uri;
            this.body = body;
            arrivedMicros = apiThread.front().clockMicros() - (apiThread.loop().nowNs() - arrivedNs) / 1_000;
            usedKey = from.lastKey();
            address = from.address();
            this.keyHash = keyHash;
            deskOnArrival = desk;
            senderOnArrival = AuditEntry.senderOf(keyHash, desk);
            finish = apiThread.audit().open(entry(HTTP, desk, senderOnArrival));
        }

        void answered(HttpAnswer given) {
            answer = given;
            AuditEntry entry = entry(HTTP, deskOnArrival, senderOnArrival);
            int bytes =
                    uri.length() + body.length + usedKey.length() + given.body().length();
            boolean unchecked = !entry.knowsKey() && (deskOnArrival.revision() == 0 || given.status() == 503);
            finish.accept(unchecked ? entry("http-unchecked", deskOnArrival, senderOnArrival) : entry);
            if (unchecked && waitingBytes + bytes <= WAITING_BYTES_MAX) {
                waitingBytes += bytes;
                awaitDesk(bytes, LOOKS_MAX);
            } else if (unchecked) {
                apiThread.audit().drop(entry);
            }
        }

        private void awaitDesk(int bytes, int looksLeft) {
            Desk desk = apiThread.front().desk();
            AuditEntry entry = entry(HTTP, desk, AuditEntry.senderOf(keyHash, desk));
            boolean checked = entry.desk().revision() > 0
                    && (entry.knowsKey() || apiThread.front().ready());
            if (checked) {
                apiThread.audit().add(entry);
            }
            if (checked || looksLeft == 0) {
                waitingBytes -= bytes;
            } else {
                apiThread.loop().schedule(LOOK_EVERY_NS, () -> awaitDesk(bytes, looksLeft - 1));
            }
        }

        private AuditEntry entry(String event, Desk desk, String sender) {
            AuditedRequest details = details(desk, !sender.isEmpty());
            return new AuditEntry(
                    arrivedMicros, event, desk, keyHash, sender, usedKey, address, details.bytes(), details);
        }

        /** With no desk, nobody can tell which words are keys, so none of the client's are kept. */
        private AuditedRequest details(Desk desk, boolean valid) {
            return desk.revision() == 0 && !valid
                    ? new AuditedRequest(method, operationId, new byte[0], answer, false)
                    : new AuditedRequest(method, uri, valid ? body : new byte[0], answer, keepsDetail);
        }
    }
}
