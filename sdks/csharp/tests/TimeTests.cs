using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep.Tests
{
    /// <summary>The nodes' clock, and each transaction's time.</summary>
    internal static class TimeTests
    {
        public static void UpdatesHaveTheirTimesAndAPongSetsTheClock()
        {
            var (node, times) = (new FakeNode { Features = Wire.ClockFeature }, new List<long>());
            node.Client.Updated += update => times.Add(update.Time.Micros);
            node.Live().Give(node.Transaction(node.Transaction()));
            Check.Equal("5000 16000 32000", string.Join(" ", times));
            Check.Equal("0107", Hex.Format(node.Link.Sent.Last()));
            node.Give(node.Message(ServerMessage.Pong).Zigzag(3L << 49));
            Check.Equal((1L, true), (node.Client.ServerTime.Value.Micros >> 50, node.Client.RoundTrip != null));
        }

        public static void TheQuickestWaysSetTheClockUntilALaterExchangeRulesThemOut()
        {
            var (clock, now) = (new ServerClock(), 10L);
            clock.Greeted(0);
            clock.Welcomed(now, 9_000_000, answersPings: true);
            Check.Equal(9_000_000, clock.Time(now).Value.Micros);
            Check.Equal(9_010_000, clock.Expiry(now, now).Value.Micros);
            var exchanges = new[]
            {
                (9000, 10, 90, -5, 0), (9000, 10, 10, -5, 0), (9000, 200, 10, -5, 1), (9000, 900, 10, 0, 0), (5000, 50, 10, 20, 50),
            };
            foreach (var (origin, up, down, error, lateness) in exchanges)
            {
                // The slowest is the first of a new connection.
                if (up == 900)
                {
                    clock.Greeted(now);
                    clock.Welcomed(now, 1000 * (origin + now), answersPings: true);
                }
                Check.Equal(true, clock.Asks(now, hasCompany: true));
                clock.Answered(now + up + down, 1000 * (origin + now + up));
                now += up + down + 1000;
                Check.Equal(origin + now + error, Millis(clock.Time(now)));
                Check.Equal(origin + now + lateness, Millis(clock.Expiry(now, now)));
                Check.Equal(TimeSpan.FromMilliseconds(up + down), clock.RoundTrip.Value);
                Check.Equal(false, clock.Asks(now, hasCompany: false));
            }
        }

        public static void TheClockIsReadAgainAfterAnExpiryAndAfterAWelcomeThatIsBehindIt()
        {
            var (clock, now) = (new ServerClock(), 0L);
            foreach (var (held, lost) in new[] { (0, 0), (900, 0), (900, 700) })
            {
                clock.Greeted(now);
                now += held;
                clock.Welcomed(now, 1000 * (9000 + now - lost), answersPings: true);
                Check.Equal((lost > 0, true), (clock.IsVague, clock.Asks(now, hasCompany: false)));
                clock.Answered(now, 1000 * (9000 + now - lost));
                Check.Equal(false, clock.IsVague);
            }
            Check.Equal(false, clock.Asks(now + 1100, hasCompany: false));
            clock.NoteExpiry();
            Check.Equal(true, clock.Asks(now + 1100, hasCompany: false));
        }

        public static void AnExpiryIsNeverLateAndEarlyOnlyIfEveryAnswerWasSlow()
        {
            var random = new Random(1);
            int Delay() => random.Next(new[] { 20, 20, 120, 3000 }[random.Next(4)]);
            for (int round = 0; round < 1000; round++)
            {
                var (clock, now, quickestAnswer, lateness) = (new ServerClock(), 0L, int.MaxValue, 0L);
                clock.Greeted(now);
                for (int pings = 0; pings == 0 || clock.IsVague; pings++)
                {
                    Check.Equal(true, pings == 0 || pings <= 3 && clock.Asks(now, hasCompany: false));
                    var (up, down) = (Delay(), Delay());
                    if (pings == 0) clock.Welcomed(now + up + down, 1000 * (9000 + now + up), answersPings: true);
                    else clock.Answered(now + up + down, 1000 * (9000 + now + up));
                    (now, quickestAnswer) = (now + up + down, Math.Min(quickestAnswer, down));
                    lateness = Millis(clock.Expiry(now, now)) - 9000 - now;
                    Check.Equal(true, lateness <= 100);
                }
                Check.Equal(true, -lateness <= Math.Max(150, quickestAnswer - 95));
            }
        }

        public static void SlowPollsAndSleepsAreMeasuredAwayBeforeADeadlineIsConverted()
        {
            foreach (var (wayBack, slept) in new[] { (500, 0), (1, 5000) })
            {
                var (clock, now) = (new ServerClock(), 0L);
                clock.Welcomed(now, 0, answersPings: true);
                for (int count = 0; count < 3; count++, now += wayBack)
                {
                    clock.Greeted(now);
                    clock.Answered(now + wayBack, 1000 * now);
                }
                if (slept == 0) clock.ExpectDeadline();
                else foreach (int startedOn in new[] { 0, slept }) clock.AllowForSleep(startedOn);
                Check.Equal(true, clock.IsVague && clock.Asks(now, hasCompany: false));
                clock.Answered(now, 1000 * (now + slept));
                Check.Equal(now + slept, Millis(clock.Expiry(now, now)));
            }
        }

        public static void AnExpiryCountsFromTheReadingThatGaveTheLowerBound()
        {
            var clock = new ServerClock();
            // A quick answer, one that was held up on its way back, a quicker one, and one after a jump.
            var exchanges = new[] { (0, 9000, 10, 9000), (1000, 10_000, 900, 9000), (2000, 11_000, 5, 11_000), (3000, 500, 90, 500) };
            foreach (var (askedAt, time, wayBack, reading) in exchanges)
            {
                clock.Greeted(askedAt);
                clock.Welcomed(askedAt + wayBack, 1000L * time, answersPings: true);
                var expiry = clock.Expiry(askedAt + wayBack, askedAt + 2000).Value;
                Check.Equal(reading, (expiry.Micros + 999) / 1000 - (long)expiry.CountedMillis);
            }
        }

        private static long Millis(Expiry? expiry) => Millis(new Timestamp(expiry.Value.Micros));

        private static long Millis(Timestamp? time) => (long)Math.Round(time.Value.Micros / 1000.0);
    }
}
