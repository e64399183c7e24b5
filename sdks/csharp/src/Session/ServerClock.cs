using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>Follows the nodes' clock, by timing a `Ping` now and then. Times are in milliseconds.</summary>
    internal sealed class ServerClock
    {
        private const int SamplesKept = 8;
        /// <summary>The first exchanges may be slow, while the game is loading, so a few follow each other soon.</summary>
        private const int EarlySamples = 4;
        private const double EarlyPeriod = 1000, Period = 10_000;

        /// <summary>
        /// Newest first. Each origin is right to within half of its round trip.
        /// They outlast a connection, since the next one's first may wait behind its backlog.
        /// </summary>
        private readonly List<(double Origin, double RoundTrip)> samples = new();
        /// <summary>What the node's clock showed when <see cref="Clock.Now"/> was 0.</summary>
        private double? origin;
        /// <summary>The most that it can have shown, by the Welcome and the time of its Hello.</summary>
        private double? latestOrigin;
        private double greetedAt;
        private double? due, askedAt;
        /// <summary>On this connection.</summary>
        private int answers;

        public TimeSpan? RoundTrip =>
            answers == 0 ? null : TimeSpan.FromTicks((long)(samples[0].RoundTrip * TimeSpan.TicksPerMillisecond));

        public Timestamp? Time(double now) => At(origin + now);

        /// <summary>It errs on the late side, so a delayed Welcome or `Pong` shortens no call's life.</summary>
        public Timestamp? TimeForExpiry(double now) =>
            At((samples.Count == 0 ? latestOrigin : Quickest.Origin + Quickest.RoundTrip / 2) + now);

        private (double Origin, double RoundTrip) Quickest =>
            samples.Aggregate((best, next) => next.RoundTrip < best.RoundTrip ? next : best);

        private static Timestamp? At(double? time) => time is double known ? new Timestamp((long)(known * 1000)) : null;

        public void Greeted(double now) => greetedAt = now;

        public void Welcomed(double now, long micros, bool answersPings)
        {
            // The Welcome took a while to come, so it is at least that late.
            origin = Math.Max(origin ?? double.MinValue, micros / 1000.0 - now);
            latestOrigin = micros / 1000.0 - greetedAt;
            (due, askedAt) = (answersPings ? now : null, null);
            answers = 0;
        }

        /// <summary>Whether to send a `Ping` now. Only a connection's first is worth a packet of its own.</summary>
        public bool Asks(double now, bool hasCompany)
        {
            bool asks = now >= due && (hasCompany || answers == 0);
            if (asks) (due, askedAt) = (null, now);
            return asks;
        }

        public void Answered(double now, long micros)
        {
            if (askedAt is not double asked) return;
            double roundTrip = now - asked, measured = micros / 1000.0 + roundTrip / 2 - now;
            // If two cannot both be right, one of the clocks has jumped or drifted since the older.
            samples.RemoveAll(old => Math.Abs(old.Origin - measured) > (old.RoundTrip + roundTrip) / 2);
            samples.Insert(0, (measured, roundTrip));
            if (samples.Count > SamplesKept) samples.RemoveAt(SamplesKept);
            origin = Quickest.Origin;
            (due, askedAt) = (now + (++answers < EarlySamples ? EarlyPeriod : Period), null);
        }
    }
}
