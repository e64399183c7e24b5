namespace Worldkeep
{
    /// <summary>
    /// The sizes and periods of a client's end of the path, in milliseconds. Each has the value of its namesake in the Rust
    /// client.
    /// </summary>
    internal static class Policy
    {
        public const double Never = double.PositiveInfinity;
        public const int DatagramBytesMax = 1200, PieceBytesMax = 1115, PieceOverheadBytes = 20, GapsMax = 4;

        /// <summary>Datagrams carry no more than a window beyond what was acknowledged, and no larger message.</summary>
        public const int WindowToClient = 32 << 10, MessageToClientMax = 8 << 10;
        public const int WindowToNode = 16 << 10, MessageToNodeMax = 4 << 10;
        /// <summary>When each copy of a piece leaves alone, unless a later packet has taken it along.</summary>
        public static readonly double[] CopyDelays = { 0, 12, 60 };
        /// <summary>Messages that are closer together take each other's copies along.</summary>
        public const double BusyGap = 5;

        /// <summary>A node acknowledges within this time.</summary>
        public const double AckPeriod = 200;
        /// <summary>A client does so when no piece has come for this long.</summary>
        public const double Pause = 150;
        /// <summary>Until then, its acknowledgements that have no packet to ride in are this far apart.</summary>
        public const double ClientAckPeriod = 1000;
        /// <summary>How long the first after a quiet spell waits for such a packet.</summary>
        public const double AckWait = 25;
        /// <summary>Unanswered questions are twice as far apart each time, up to this.</summary>
        public const double QuestionGapMax = 250;
        /// <summary>A client that has heard no datagram for this long acknowledges only in its probes.</summary>
        public const double AcksEndAfter = 2000;

        /// <summary>Beyond two round trips and the wait for an acknowledgement, before datagrams are given up.</summary>
        public const double Patience = 350;
        public const double ReliableAfterFullWindow = 1000, KeptAfterFailure = 3000;
        /// <summary>Routers and proxies forget a connection that is idle.</summary>
        public const double ReliableIdleMax = 20_000;

        /// <summary>A node sends something more often than this, so the silence means trouble.</summary>
        public const double SilenceMax = 600;
        public const double ProbeGapFirst = 100, ProbeGapMax = 10_000;

        /// <summary>Between questions for a sign of life by WebSocket, and how many may go without one.</summary>
        public const int QuestionGap = 500, MissesMax = 8;
    }
}
