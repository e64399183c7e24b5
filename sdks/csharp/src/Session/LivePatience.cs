using System;

namespace Worldkeep
{
    /// <summary>By what factor a live node may be silent for longer than usual. Times are in milliseconds.</summary>
    /// <remarks>
    /// A platform's WebSocket shows a message only late behind a proxy with long TLS records, and on the very narrowest links.
    /// The same message would then end each connection.
    /// </remarks>
    internal sealed class LivePatience
    {
        private const int DoublingsMax = 5;
        /// <summary>The usual patience is back once it would have done for this long.</summary>
        private const double Prompt = 10_000;

        private int silences;
        private double lateAt;

        /// <summary>One silence changes nothing, since it is most often a dead node.</summary>
        public int Factor => 1 << Math.Min(Math.Max(silences - 1, 0), DoublingsMax);

        public void FellSilent(double now) => (silences, lateAt) = (silences + 1, now);

        /// <param name="isLate">Whether the usual patience has run out.</param>
        public void Note(double now, bool isLate)
        {
            if (isLate) lateAt = now;
            else if (now - lateAt > Prompt) silences = 0;
        }
    }
}
