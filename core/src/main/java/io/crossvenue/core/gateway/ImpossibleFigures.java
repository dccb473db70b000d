package io.crossvenue.core.gateway;

import io.crossvenue.core.venue.CorrectionPage;

/** Quarantines a venue whose answer had figures that no child could have. The child may have traded on any terms, and so may the next. */
public final class ImpossibleFigures {
    private final String venue;
    private final StatusPoller poller;
    private final CorrectionPoller corrections;
    private final Gateway.Listener listener;

    ImpossibleFigures(String venue, StatusPoller poller, CorrectionPoller corrections, Gateway.Listener listener) {
        this.venue = venue;
        this.poller = poller;
        this.corrections = corrections;
        this.listener = listener;
    }

    public void inAnswer(String childId) {
        if (poller.watch(childId) != null) {
            listener.untrustworthy(venue, childId, "answered with an impossible size, price or fee");
        }
    }

    /** Such a size is booked, since it has traded. But the worst fill of every child was reckoned by the desk's step. */
    public void offStep(String childId) {
        listener.untrustworthy(venue, childId, "reported a size that is no multiple of its sizeStep");
    }

    /** The page is what is left without its impossible entries, of which one was about this child. */
    public void inCorrections(String childId, CorrectionPage rest) {
        corrections.receivedInPart(rest); // First, since it looks at whether the last quarantine was lifted.
        listener.untrustworthy(venue, childId, "listed a correction with an impossible size, price or fee");
    }

    /** Call it before the page is read, which then cannot pass for the child's confirmation or its end. */
    public void inList(String childId) {
        ChildWatch watch = poller.watch(childId);
        if (watch != null) {
            watch.listedImpossibly = true;
            if (watch.quiet() && watch.expired == null) {
                poller.askAboutNow(watch);
            }
        }
        listener.untrustworthy(venue, childId, "listed it with an impossible size");
    }
}
