using System;

namespace Worldkeep
{
    /// <summary>Why a connection ended. Up to `Unavailable` the node said so, and these are the numbers on the wire.</summary>
    public enum EndReason
    {
        UnsupportedVersion, Malformed, TooLarge, Unauthenticated,
        /// <summary>The game's logic refused the player, or threw them out.</summary>
        Denied,
        BadQuery, OtherWorld, StreamGone, Superseded, Lagging,
        /// <summary>The client sent nothing for too long.</summary>
        Silent,
        OverLimit, Unavailable,
        Network,
        /// <summary>The node did not answer in time.</summary>
        NodeSilent,
        /// <summary>The node broke the protocol. A fresh snapshot follows.</summary>
        Protocol,
        /// <summary>The bindings do not fit the world's schema.</summary>
        Incompatible,
        /// <summary>By <see cref="Client.Reconnect"/>.</summary>
        Dropped,
        /// <summary>By <see cref="Client.Close"/>.</summary>
        Closed,
        /// <summary>The node gave a reason that a later version has added.</summary>
        Other,
    }

    public sealed class ConnectionException : Exception
    {
        internal ConnectionException(EndReason reason, string detail, Exception cause = null)
            : base(detail == "" ? reason.ToString() : $"{reason}: {detail}", cause) => (Reason, Detail) = (reason, detail);

        public EndReason Reason { get; }

        /// <summary>For `Denied`, exactly the game's words.</summary>
        public string Detail { get; }

        /// <summary>For `Other`, whether the node said that connecting again may succeed.</summary>
        internal bool IsTemporary;
    }

    internal static class Ending
    {
        public static ConnectionException Broken(string problem) => new ConnectionException(EndReason.Protocol, problem);

        public static ConnectionException Incompatible(string problem, Exception cause = null) =>
            new ConnectionException(EndReason.Incompatible, problem, cause);

        /// <summary>
        /// For what was thrown while a frame was read or applied. Any but the SDK's own comes from a row type's codec, and would
        /// come again on the next connection.
        /// </summary>
        public static ConnectionException OfReading(Exception error) => error switch
        {
            ConnectionException reason => reason,
            DecodeException => new ConnectionException(EndReason.Protocol, error.Message, error),
            _ => Incompatible($"a row could not be read: {error.Message}", error),
        };

        public static ConnectionException Closed() => new ConnectionException(EndReason.Closed, "the client was closed");

        /// <summary>Reads a `CloseReason`.</summary>
        public static ConnectionException Read(Reader reader)
        {
            var reason = (EndReason)reader.Variant((int)EndReason.Unavailable + 2);
            if (reason > EndReason.Unavailable)
            {
                var (isTemporary, text) = Wire.ReadOtherReason(reader);
                return new ConnectionException(EndReason.Other, text) { IsTemporary = isTemporary };
            }
            return new ConnectionException(reason, reason switch
            {
                EndReason.UnsupportedVersion =>
                    $"this node speaks protocol version {reader.U32()}: upgrade the nodes to the release of this client's SDK",
                EndReason.TooLarge => $"a message was over the limit of {reader.Varint()} bytes",
                EndReason.BadQuery => QueryException.Read(reader).Message,
                EndReason.Malformed or EndReason.Unauthenticated or EndReason.Denied or EndReason.OverLimit
                    or EndReason.Unavailable => reader.String(),
                _ => "",
            });
        }
    }
}
