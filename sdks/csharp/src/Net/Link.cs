using System;
using System.Diagnostics;
using System.Threading;

namespace Worldkeep
{
    internal static class Clock
    {
        public static readonly Stopwatch Watch = Stopwatch.StartNew();

        /// <summary>In milliseconds.</summary>
        public static double Now => Watch.ElapsedTicks * (1000.0 / Stopwatch.Frequency);

        /// <summary>The time of day when <see cref="Now"/> was 0, in milliseconds. It grows if that stands still in a sleep.</summary>
        public static Func<double> StartedOn = () => DateTime.UtcNow.Ticks / TimeSpan.TicksPerMillisecond - Now;
    }

    /// <summary>One connection. Its own threads decode what comes, and all that happens reaches the session as steps.</summary>
    internal abstract class Link
    {
        /// <summary>
        /// While the game is this many bytes behind, the link reads no more, and the node treats it as any slow reader.
        /// </summary>
        private const int BacklogMax = 1 << 20;
        /// <summary>Reading ahead ends at this backlog, or after so many milliseconds.</summary>
        private const int ReadAheadBytesMax = 32 << 20, ReadAheadTimeMax = 1000;

        public readonly FrameDecoder Decoder;
        private readonly ManualResetEventSlim arrival;
        private readonly Reader frame = new Reader();
        private readonly object room = new object();
        /// <summary>The bytes that have been decoded, and how many of those the game has caught up with.</summary>
        private long decoded, taken;
        private double heardAt, dialledAt = double.PositiveInfinity;
        /// <summary>It reads ahead until this time, or until the decoder has counted more than so many empty look-ups.</summary>
        private (double Until, int Lookups) readAhead;
        private int decoders;
        private volatile bool hasEnded, isClosed;

        protected Link(FrameDecoder decoder, ManualResetEventSlim arrival) => (Decoder, this.arrival) = (decoder, arrival);

        public double HeardAt => Volatile.Read(ref heardAt);

        /// <summary>Since when it has been waiting for a machine to accept the connection. It is infinite if it is not.</summary>
        public double DialledAt
        {
            get => Volatile.Read(ref dialledAt);
            protected set => Volatile.Write(ref dialledAt, value);
        }

        public bool IsDecoding => Volatile.Read(ref decoders) > 0;

        /// <summary>If so, a long message would look like silence.</summary>
        public virtual bool HearsOnlyWholeMessages => false;

        /// <summary>Whether the last poll's deadline left some of what had come undecoded.</summary>
        public virtual bool HasPaused => false;

        /// <summary>The step that says why may still be waiting.</summary>
        public bool HasEnded => hasEnded;

        public virtual bool UsesDatagrams => false;

        protected bool IsClosed => isClosed;

        /// <summary>Sends the first bytes as one message. It never waits.</summary>
        public abstract void Send(byte[] bytes, int count);

        /// <summary>Gives a link without threads its turn. It decodes a little even after the deadline.</summary>
        public virtual void Poll(double deadline) { }

        public virtual void Close()
        {
            isClosed = true;
            lock (room) Monitor.PulseAll(room);
        }

        /// <summary>The game has taken some steps.</summary>
        public void StepsTaken()
        {
            lock (room)
            {
                if (taken == decoded || !Decoder.Steps.IsEmpty) return;
                taken = decoded;
                Monitor.PulseAll(room);
            }
        }

        public bool IsReadingAhead
        {
            get
            {
                lock (room)
                {
                    return Decoder.EmptyLookups == readAhead.Lookups && Clock.Now < readAhead.Until
                        && decoded - taken <= ReadAheadBytesMax && !hasEnded;
                }
            }
        }

        /// <summary>Lets a link whose backlog is full read on. If it returns true, the session must look up the ID 0-0.</summary>
        public bool StartReadingAhead()
        {
            lock (room)
            {
                if (decoded - taken is <= BacklogMax or > ReadAheadBytesMax) return false;
                readAhead = (Clock.Now + ReadAheadTimeMax, Decoder.EmptyLookups);
                Monitor.PulseAll(room);
                return true;
            }
        }

        public virtual void AwaitReadingAhead()
        {
            lock (room)
            {
                while (IsReadingAhead) Monitor.Wait(room, (int)Math.Max(readAhead.Until - Clock.Now, 1));
            }
        }

        protected bool IsFull
        {
            get
            {
                lock (room) return decoded - taken > BacklogMax && !IsReadingAhead;
            }
        }

        protected virtual void AwaitRoom()
        {
            lock (room)
            {
                while (IsFull && !isClosed) Monitor.Wait(room);
            }
        }

        protected void Heard() => Volatile.Write(ref heardAt, Clock.Now);

        protected void Opened(double handshake) => Post(session => session.Opened(this, handshake));

        /// <summary>The session hears of it after the frames before it, since the last one may say why.</summary>
        protected void End(Exception error)
        {
            var reason = error as ConnectionException
                ?? new ConnectionException(error is DecodeException ? EndReason.Protocol : EndReason.Network, error.Message, error);
            lock (Decoder)
            {
                Post(session => throw reason);
                hasEnded = true;
            }
            lock (room) Monitor.PulseAll(room);
        }

        private void Post(Action<Session> action)
        {
            Decoder.Then(action);
            arrival.Set();
        }

        /// <summary>Frames must be given in order.</summary>
        protected void Decode(byte[] bytes, int start, int count)
        {
            Interlocked.Increment(ref decoders);
            lock (Decoder)
            {
                try
                {
                    if (!hasEnded) Decoder.Decode(frame.Over(bytes, start, count));
                }
                catch (Exception error)
                {
                    End(Ending.OfReading(error));
                }
            }
            lock (room)
            {
                decoded += count;
                arrival.Set();
                Monitor.PulseAll(room);
            }
            AwaitRoom();
            Heard();
            Interlocked.Decrement(ref decoders);
        }
    }
}
