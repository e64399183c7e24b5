using System;

namespace Worldkeep
{
    /// <summary>A time of the world's, as a request or a save holds it.</summary>
    internal readonly struct Expiry
    {
        public readonly long Micros;
        /// <summary>How long that is after the reading from which it was worked out, or 0 if that is not known.</summary>
        public readonly ulong CountedMillis;

        public Expiry(long micros, ulong countedMillis) => (Micros, CountedMillis) = (micros, countedMillis);
    }

    /// <summary>Follows the world's time, by timing each Hello, and a `Ping` now and then. Times are in milliseconds.</summary>
    /// <remarks>
    /// A node read its clock after the question left, and before the answer came. So each exchange gives two bounds that hold
    /// however long either took, and the clock keeps the narrowest of all.
    /// </remarks>
    internal sealed class ServerClock
    {
        /// <summary>How long after its deadline a call may run. On a quicker link, none is refused early.</summary>
        private const double LatenessMax = 100;
        /// <summary>Wider bounds are worth another exchange at once, and expiring calls wait for it.</summary>
        private const double VagueWidth = 250;
        /// <summary>If so many `Pong`s have not narrowed them, the link is just that long.</summary>
        private const int PongsAwaitedMax = 3;
        /// <summary>Two clocks part by less than one part in this many.</summary>
        private const double Drift = 5000;
        /// <summary>An exchange that misses the bounds by more shows that a clock has jumped.</summary>
        private const double JumpMin = 20;
        /// <summary>The world may have lost time while a Hello was held, if its Welcome is this far below the bounds.</summary>
        private const double UnconfirmedMin = 50;
        /// <summary>A shorter sleep makes no call expire early by more than is allowed.</summary>
        private const double SleepMin = 50;
        /// <summary>
        /// The first exchanges may be slow, while the game is loading, so a few follow each other soon. More do for as long as
        /// the bounds are wide.
        /// </summary>
        private const int EarlyPongs = 4;
        private const double EarlyPeriod = 1000, Period = 10_000;

        /// <summary>
        /// What the world's time was when <see cref="Clock.Now"/> was 0. They outlast a connection, since all nodes tell the
        /// same time.
        /// </summary>
        private (double Earliest, double Latest, int Pongs)? bounds;
        /// <summary>
        /// The world's time in the exchange that gave the lower bound, in microseconds. If the world has run slow since, the node
        /// needs it to correct an expiry.
        /// </summary>
        private long readAt;
        private double measuredAt, due;
        /// <summary>It moves back by the time that the steady clock has slept since.</summary>
        private double signedInAt;
        private bool canPing;
        /// <summary>On this connection.</summary>
        private int pongs;
        /// <summary>When the Hello or the `Ping` that is on its way was sent.</summary>
        private double? askedAt;
        private double sleptSinceAsking;
        /// <summary>The time of day when <see cref="Clock.Now"/> was 0, as of the last look.</summary>
        private double? startedOn;
        private bool hasHadDeadline;
        /// <summary>Whether a call has expired since the last `Pong`.</summary>
        private bool hasSeenExpiry;
        /// <summary>Whether the bounds are from an earlier connection, and only a `Pong` can tell if they still hold.</summary>
        private bool isUnconfirmed;

        public TimeSpan? RoundTrip { get; private set; }

        public bool IsVague => canPing && (isUnconfirmed || IsWide && bounds?.Pongs < PongsAwaitedMax);

        private bool IsWide => bounds?.Latest - bounds?.Earliest > VagueWidth;

        /// <summary>The best guess. A Hello waits for its login, so the Welcome's way was the short one.</summary>
        public Timestamp? Time(double now) =>
            At((bounds?.Pongs > 0 ? (bounds?.Earliest + bounds?.Latest) / 2 : bounds?.Earliest) + now);

        /// <summary>The most that the world's time can be at `deadline`.</summary>
        public Expiry? Latest(double now, double deadline) => ExpiryAt(bounds?.Latest + DriftBy(now) + deadline);

        /// <summary>As near to that as <see cref="LatenessMax"/> allows.</summary>
        public Expiry? Expiry(double now, double deadline) => bounds is var (earliest, latest, _)
            ? ExpiryAt(Math.Min(latest + DriftBy(now), earliest - DriftBy(now) + LatenessMax) + deadline)
            : null;

        /// <summary>
        /// A call is about to get a deadline. The `Pong`s before the first may only have seemed slow, while the game was loading.
        /// </summary>
        public void ExpectDeadline()
        {
            AllowForSleep(Clock.StartedOn());
            if (!hasHadDeadline) Doubt(0);
            hasHadDeadline = true;
        }

        /// <summary>If the time of day has gained on <see cref="Clock.Now"/>, that may have stood still.</summary>
        public void AllowForSleep(double clockStartedOn)
        {
            double slept = clockStartedOn - startedOn ?? 0;
            startedOn = clockStartedOn;
            if (slept <= SleepMin) return;
            Doubt(slept);
            signedInAt -= slept;
            (sleptSinceAsking, due) = (sleptSinceAsking + slept, 0);
        }

        /// <summary>A call was refused as expired, as all would be after the world's time has jumped.</summary>
        public void NoteExpiry() => (due, hasSeenExpiry) = (Math.Min(due, measuredAt + EarlyPeriod), true);

        /// <summary>Widens the bounds, and awaits more `Pong`s if they are wide then.</summary>
        private void Doubt(double added)
        {
            if (bounds is var (earliest, latest, counted)) bounds = (earliest, latest + added, Math.Min(counted, 1));
        }

        public void NoteSignIn(double now) => signedInAt = now;

        public ulong SignInAge(double now) => (ulong)Math.Max(0, now - signedInAt);

        public void Greeted(double now) => (askedAt, sleptSinceAsking) = (now, 0);

        public void Welcomed(double now, long micros, bool answersPings)
        {
            Narrow(now, micros, 0);
            (canPing, pongs, RoundTrip) = (answersPings, 0, null);
        }

        /// <summary>Whether to send a `Ping` now. Only the first few are worth a packet of their own.</summary>
        public bool Asks(double now, bool hasCompany)
        {
            bool asks = canPing && askedAt == null && (pongs == 0 || IsVague || (hasCompany || hasSeenExpiry) && due <= now);
            if (asks) (askedAt, sleptSinceAsking) = (now, 0);
            return asks;
        }

        public void Answered(double now, long micros)
        {
            if (askedAt is not double asked) return;
            RoundTrip = TimeSpan.FromTicks((long)((now - asked) * TimeSpan.TicksPerMillisecond));
            Narrow(now, micros, 1);
            hasSeenExpiry = false;
            due = now + (++pongs < EarlyPongs || IsWide ? EarlyPeriod : Period);
        }

        private double DriftBy(double now) => (now - measuredAt) / Drift;

        private static Timestamp? At(double? time) =>
            time is double known ? new Timestamp((long)Math.Min(Math.Round(known * 1000), long.MaxValue / 2)) : null;

        private Expiry? ExpiryAt(double? time) =>
            At(time)?.Micros is long micros ? new Expiry(micros, (ulong)Math.Max(1, (micros - readAt + 999) / 1000)) : null;

        private void Narrow(double now, long micros, int newPongs)
        {
            if (askedAt is not double asked) return;
            double earliest = micros / 1000.0 - now, latest = micros / 1000.0 - asked + sleptSinceAsking;
            double? oldEarliest = bounds?.Earliest - DriftBy(now), oldLatest = bounds?.Latest + DriftBy(now);
            double Clamp(double time) => Math.Min(Math.Max(time, earliest), latest);
            bool fitsOld = oldEarliest <= latest + JumpMin && earliest <= oldLatest + JumpMin;
            if (!fitsOld || earliest >= oldEarliest) readAt = micros;
            bounds = fitsOld
                ? (Clamp(oldEarliest.Value), Clamp(oldLatest.Value), bounds.Value.Pongs + newPongs)
                : (earliest, latest, newPongs);
            isUnconfirmed = newPongs == 0 && bounds?.Earliest > earliest + UnconfirmedMin;
            (measuredAt, askedAt) = (now, null);
        }
    }
}
