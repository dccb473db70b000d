package io.crossvenue.outside.check;

/** A child that its venue was asked about and never read, as when a leader died between saving it and sending it. */
record UnsentChild(String venue, String id, long firstAsked, long lastAsked) {
    UnsentChild askedAgain(UnsentChild later) {
        return new UnsentChild(venue, id, firstAsked, later.lastAsked);
    }
}
