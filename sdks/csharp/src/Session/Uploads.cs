using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>
    /// The requests of one connection that have no outcome yet. On a narrow uplink TCP's acknowledgements wait behind them, so
    /// the node's machine soon sends nothing more. What it sends first still arrives, so only the requests that left before it
    /// was last heard can be the cause of a silence.
    /// </summary>
    internal sealed class Uploads
    {
        /// <summary>Taken for any uplink until answers show more.</summary>
        private const double BytesPerMillisecondMin = 4;
        /// <summary>
        /// The usual patience covers this much. It is also added to each measurement, since a narrow link may let a first
        /// burst through at once.
        /// </summary>
        private const double Margin = 1000;
        /// <summary>The node may have stopped instead, and its players are logged out after a grace period of 10 s.</summary>
        private const double Longest = 4500;

        private sealed class Upload
        {
            public ulong Sequence;
            public int Bytes;
            public double SentAt;
        }

        private readonly Queue<Upload> waiting = new Queue<Upload>();
        /// <summary>Since when some request has been waiting, and the bytes that have been answered since.</summary>
        private double busySince, answeredBytes;
        private double bytesPerMillisecond = BytesPerMillisecondMin;

        public void Sent(double now, ulong sequence, int bytes)
        {
            if (waiting.Count == 0) (busySince, answeredBytes) = (now, 0);
            waiting.Enqueue(new Upload { Sequence = sequence, Bytes = bytes, SentAt = now });
        }

        public void Answered(double now, ulong sequence)
        {
            if (waiting.Count == 0 || waiting.Peek().Sequence != sequence) return;
            answeredBytes += waiting.Dequeue().Bytes;
            bytesPerMillisecond = Math.Max(bytesPerMillisecond, answeredBytes / (now - busySince + Margin));
        }

        /// <summary>How much longer the node may be silent.</summary>
        public double Patience(double heardAt)
        {
            double bytes = 0;
            foreach (var upload in waiting)
                if (upload.SentAt < heardAt) bytes += upload.Bytes;
            return Math.Min(Math.Max(bytes / bytesPerMillisecond - Margin, 0), Longest);
        }
    }
}
