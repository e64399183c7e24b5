using System;
using System.IO;
using System.Threading;

namespace Worldkeep
{
    public enum PolledSocketState
    {
        Opening,
        Open,
        Closed,
    }

    /// <summary>
    /// A WebSocket that the platform runs, such as a browser's. The client uses it only inside its own methods, and none of these
    /// may wait. An exception from one ends the connection.
    /// </summary>
    public interface IPolledSocket
    {
        PolledSocketState State { get; }

        /// <summary>Takes the oldest binary message, also once the socket has closed. It need last only until the next call.</summary>
        bool TryReceive(out ArraySegment<byte> message);

        /// <summary>Sends one binary message, and must copy it.</summary>
        void Send(ArraySegment<byte> message);

        /// <summary>The last use of the socket. What was sent should still leave.</summary>
        void Close();
    }

    /// <summary>A link without threads. It decodes on the game's.</summary>
    internal sealed class PolledLink : Link
    {
        private readonly double startedAt = Clock.Now;
        private readonly IPolledSocket socket;
        private bool hasOpened;

        public PolledLink(Func<IPolledSocket> open, FrameDecoder decoder, ManualResetEventSlim arrival) : base(decoder, arrival)
        {
            try
            {
                socket = open();
            }
            catch (Exception error)
            {
                End(error);
            }
        }

        public override bool HearsOnlyWholeMessages => true;

        public override bool HasPaused => Decoder.IsPaused;

        public override void Poll(double deadline)
        {
            if (HasEnded || IsClosed) return;
            try
            {
                // First, so that all messages before an end have come.
                var state = socket.State;
                if (state == PolledSocketState.Open && !hasOpened)
                {
                    hasOpened = true;
                    Heard();
                    Opened(Clock.Now - startedAt);
                }
                Decoder.Deadline = deadline;
                ContinueDecoding();
                while (MayReceive && socket.TryReceive(out var message)) Decode(message.Array, message.Offset, message.Count);
                if (state == PolledSocketState.Closed && MayReceive) End(new IOException("the WebSocket has closed"));
            }
            catch (Exception error)
            {
                End(error);
            }
        }

        /// <summary>The next message may take the memory of one that is being decoded.</summary>
        private bool MayReceive => !IsFull && !HasEnded && !Decoder.IsPaused;

        private void ContinueDecoding()
        {
            try
            {
                if (Decoder.IsPaused) Decoder.Continue();
            }
            catch (Exception error)
            {
                End(Ending.OfReading(error));
            }
        }

        public override void Send(byte[] bytes, int count)
        {
            try
            {
                if (!HasEnded && socket.State == PolledSocketState.Open) socket.Send(new ArraySegment<byte>(bytes, 0, count));
            }
            catch (Exception error)
            {
                // A frame that has come may say why.
                Poll(double.PositiveInfinity);
                End(error);
            }
        }

        public override void Close()
        {
            if (IsClosed) return;
            base.Close();
            try
            {
                socket?.Close();
            }
            catch (Exception)
            {
                // The connection has been given up already.
            }
        }

        public override void AwaitReadingAhead() => Poll(double.PositiveInfinity);

        protected override void AwaitRoom() { }
    }
}
