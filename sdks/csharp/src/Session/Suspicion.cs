using System;

namespace Worldkeep
{
    /// <summary>When a silent node is worth asking another about. Times are in milliseconds.</summary>
    /// <remarks>
    /// Asking costs a handshake and nothing else, since the client leaves only if the answer is that the cluster has lost its node
    /// too. Each false alarm doubles the wait, so a bad link or an overloaded node soon stops causing them. From the second on, they also
    /// put off giving the node up: the client's return would only add to whatever is slow.
    /// </remarks>
    internal sealed class Suspicion
    {
        /// <summary>A lost packet costs about so many.</summary>
        private const double RoundTrips = 2;
        private const int DoublingsMax = 4;
        /// <summary>With more, a player would be logged out before its client tried another node.</summary>
        private const int PatienceDoublingsMax = 2;
        private const double ForgivenAfter = 60_000;
        /// <summary>A client that looks this late may have stood still together with its node. It gives that node a moment.</summary>
        private const double LateLook = 50, SecondLook = 100;

        private int falseAlarms;
        private double falseAlarmAt;
        /// <summary>The start of the last silence that was looked into, and when to look again.</summary>
        private (double Since, double Again)? lookedInto;

        /// <summary>As the present node has named itself, and for how long it may be silent.</summary>
        public (ulong Id, double Silence)? Node { get; set; }

        /// <summary>How much later than after <paramref name="silenceMax"/> the node is given up.</summary>
        public double Patience(double silenceMax) =>
            Node == null ? 0 : silenceMax * ((1 << Math.Min(Math.Max(falseAlarms - 1, 0), PatienceDoublingsMax)) - 1);

        /// <summary>Whether to ask now, which happens once in a silence. The alarm counts as false until it proves true.</summary>
        public bool Rings(double now, double heardAt, double roundTrip)
        {
            if (Node == null) return false;
            if (heardAt - falseAlarmAt >= ForgivenAfter) falseAlarms = 0;
            bool isFirstLook = lookedInto?.Since != heardAt;
            double due = isFirstLook ? heardAt + (Node.Value.Silence + RoundTrips * roundTrip) * (1 << falseAlarms) : lookedInto.Value.Again;
            if (now < due) return false;
            bool waits = isFirstLook && now - due > LateLook;
            lookedInto = (heardAt, waits ? now + SecondLook : double.PositiveInfinity);
            if (!waits) (falseAlarms, falseAlarmAt) = (Math.Min(falseAlarms + 1, DoublingsMax), now);
            return !waits;
        }

        public void WasTrue() => falseAlarms = 0;
    }
}
