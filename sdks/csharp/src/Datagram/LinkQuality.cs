using System;

namespace Worldkeep
{
    /// <summary>A link's round trip and loss, and whether copies would harm it. Times are in milliseconds.</summary>
    internal sealed class LinkQuality
    {
        /// <summary>Worse loss is more likely congestion than noise, and copies would add to it.</summary>
        private const double LossMax = 0.25;
        /// <summary>Loss is averaged over about this many packets, and fewer at first.</summary>
        private const double LossPackets = 400, LossPacketsFirst = 128;
        /// <summary>A queue of this length that stands for this long stops the copies.</summary>
        private const double QueueMax = 40, QueueStands = 600;
        private const double Jam = 300, MinPeriod = 30_000, TimingPeriod = 200, TimingPatience = 1500, RoundTripFirst = 100;

        private double deviation = RoundTripFirst / 4;
        /// <summary>The least of this period and the last. A route may have grown longer for good.</summary>
        private double roundTripMin = Policy.Never;
        /// <summary>The least of this period, and when that began.</summary>
        private (double Min, double Since) recent = (Policy.Never, 0);
        /// <summary>The timed packet that has not been answered: the low bits of its number.</summary>
        private ushort? timed;
        private double timedAt, loss, queuedSince = Policy.Never;
        private bool hasStandingQueue;
        /// <summary>As of the last acknowledgement.</summary>
        private long packetsMissing, packetsSent;

        public double RoundTrip { get; private set; } = RoundTripFirst;

        /// <summary>Leaves out a long queue, so that a jam does not buy itself patience.</summary>
        public double RoundTripUnjammed => Math.Min(RoundTrip, roundTripMin + Jam / 2);

        /// <summary>How long an answer that is sent at once may take.</summary>
        public double AnswerTime => RoundTrip + Math.Max(4 * deviation, 20);

        public bool IsCongested => hasStandingQueue || loss > LossMax;

        /// <summary>Whether the packet that is about to leave should be timed.</summary>
        public bool Times(double now, long number)
        {
            if (now - timedAt < (timed == null ? TimingPeriod : TimingPatience) && number != 1) return false;
            (timed, timedAt) = ((ushort)number, now);
            return true;
        }

        public void HearTiming(double now, int number, int held)
        {
            if (timed != number) return;
            timed = null;
            HearRoundTrip(now, Math.Max(now - timedAt - held, 0));
        }

        /// <summary>Smooths as RFC 6298 does.</summary>
        public void HearRoundTrip(double now, double sample)
        {
            if (roundTripMin == Policy.Never) (RoundTrip, deviation) = (sample, sample / 4);
            deviation = (3 * deviation + Math.Abs(RoundTrip - sample)) / 4;
            RoundTrip = (7 * RoundTrip + sample) / 8;
            if (now - recent.Since > MinPeriod) (roundTripMin, recent) = (recent.Min, (sample, now));
            (recent.Min, roundTripMin) = (Math.Min(recent.Min, sample), Math.Min(roundTripMin, sample));
            queuedSince = sample - roundTripMin > QueueMax ? Math.Min(queuedSince, now) : Policy.Never;
            hasStandingQueue = now - queuedSince >= QueueStands;
        }

        public void HearMissing(long missing, long sent)
        {
            // The count falls when a packet was only late.
            int lost = Math.Max((int)(short)(missing - packetsMissing), 0);
            double span = Math.Min(Math.Max(sent, LossPacketsFirst), LossPackets);
            loss = Math.Min(loss * Math.Max(1 - (sent - packetsSent) / span, 0) + lost / span, 1);
            (packetsMissing, packetsSent) = (missing, sent);
        }
    }
}
