package io.crossvenue.api.fix.session;

import io.crossvenue.core.Refusal;

/** What lies above the session layer. */
public interface SessionApplication {
    /** Throws a {@link Refusal}, or later calls {@link AcceptorSession#accept} or {@link AcceptorSession#end}. */
    void logon(Logon logon);

    void logonRefused(String why);

    /**
     * Starts the session, but sends nothing before it returns. Gives the first of the trader's numbers that it wants,
     * which is the Logon's if it wants none again.
     *
     * @param nextExpected the first of our numbers that the trader has not read; 0 if it did not say
     */
    long resume(long nextExpected);

    /** A message of any type has come after the Logon, and has yet to be handled. */
    void heard(Inbound message);

    /** The trader has sent something, which may have to wait before it is {@link #heard}. */
    void alive();

    /** An application message. It may throw {@link BadField}, before it has acted. */
    void message(Inbound message);

    /** The message has been refused with a Reject. */
    void rejected(Inbound message);

    /** A report or a reject has been sent. */
    void reported(String type, byte[] fields);

    /** The trader has answered the last {@link AcceptorSession#askIfRead}. */
    void read();

    /** Both ends' numbers have begun again from 1. */
    void renumbered();

    /** The trader is logging out. Runs the task once its requests are answered and the session is saved. */
    void finish(Runnable then);

    void closed(String why);
}
