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

        public static void TheQuickestExchangeSetsTheClockUntilALaterOneRulesItOut()
        {
            var (clock, now) = (new ServerClock(), 10L);
            clock.Welcomed(now, 9_000_000, answersPings: true);
            Check.Equal(9_000_000, clock.Time(now).Value.Micros);
            Check.Equal(9_010_000, clock.TimeForExpiry(now).Value.Micros);
            var exchanges = new[]
            {
                (9000, 10, 90, -40, 10), (9000, 10, 10, 0, 10), (9000, 200, 10, 0, 10), (9000, 900, 10, 0, 10), (5000, 50, 10, 20, 50),
            };
            foreach (var (origin, up, down, error, lateness) in exchanges)
            {
                // The slowest is the first of a new connection.
                if (up == 900) clock.Welcomed(now, 0, answersPings: true);
                Check.Equal(true, clock.Asks(now, hasCompany: true));
                clock.Answered(now + up + down, 1000 * (origin + now + up));
                now += up + down + 1000;
                Check.Equal(1000 * (origin + now + error), clock.Time(now).Value.Micros);
                Check.Equal(1000 * (origin + now + lateness), clock.TimeForExpiry(now).Value.Micros);
                Check.Equal(TimeSpan.FromMilliseconds(up + down), clock.RoundTrip.Value);
                Check.Equal(false, clock.Asks(now, hasCompany: false));
            }
        }
    }
}
