using System;
using System.Collections.Generic;
using System.Net.Security;
using System.Threading;
using System.Threading.Tasks;

namespace Worldkeep
{
    public sealed class ClientOptions
    {
        /// <summary>Addresses such as `wss://a.example:7400`.</summary>
        public IEnumerable<string> Nodes { get; set; } = Array.Empty<string>();

        /// <summary>Without one, the client is a new guest.</summary>
        public string Token { get; set; } = "";

        /// <summary>
        /// The row types, usually the generated `Tables.All`. Other tables are cached as <see cref="DynamicRow"/>s.
        /// </summary>
        public IEnumerable<TableDef> Tables { get; set; } = Array.Empty<TableDef>();

        /// <summary>Asked when a node refuses the token. The answer is taken as by setting <see cref="Client.Token"/>.</summary>
        public Func<Task<string>> FreshToken { get; set; }

        /// <summary>The position in `Nodes` to start at. It is random if not set.</summary>
        public int? PreferredNode { get; set; }

        /// <summary>What <see cref="Client.Save"/> returned in an earlier process of the same identity.</summary>
        public byte[] Saved { get; set; }

        // Off by default, since outcomes pile up on the server unless the program acknowledges them. Turn it
        // on if a crash just after an outcome must not lose it, as for a purchase. The gain is safety, and
        // was not measured. See journal/client-requests.md.
        /// <summary>If set, the world keeps outcomes until <see cref="Client.Acknowledge"/>.</summary>
        public bool ManualAcknowledge { get; set; }

        /// <summary>Whether the session counts as its player being online.</summary>
        public bool Presence { get; set; } = true;

        // Off by default, since TCP stalls on loss: at 20 ms and 2% loss in bursts, Rust clients' p99 was 262
        // ms against 49 (journal/figures-of-bb8e745.md). It saves a socket, so turn it on where UDP is not allowed;
        // nothing was measured in C#. See journal/datagrams.md.
        /// <summary>Turns datagrams off.</summary>
        public bool WebSocketOnly { get; set; }

        /// <summary>
        /// Decides on the certificate of a `wss://` node, in place of the system's authorities. It runs on another thread.
        /// </summary>
        public RemoteCertificateValidationCallback ValidateCertificate { get; set; }

        /// <summary>
        /// Opens each WebSocket in the client's place, which then uses no thread, socket or datagram. Unity's web builds set it to
        /// the browser's.
        /// </summary>
        public Func<Uri, IPolledSocket> OpenSocket { get; set; }
#if UNITY_WEBGL && !UNITY_EDITOR
            = address => new BrowserSocket(address);
#endif

        /// <summary>How long a node may be silent, beyond what a long link adds.</summary>
        public TimeSpan SilenceMax { get; set; } = TimeSpan.FromSeconds(1.5);

        public TimeSpan RetryDelayMax { get; set; } = TimeSpan.FromSeconds(2);

        /// <summary>With so many calls pending, another one throws.</summary>
        public int PendingCallsMax { get; set; } = 4096;

        internal Func<Dial, ClientOptions, FrameDecoder, ManualResetEventSlim, Link> OpenLink { get; set; } =
            (dial, options, decoder, arrival) => options.OpenSocket == null
                ? new SocketLink(dial, options, decoder, arrival)
                : new PolledLink(() => options.OpenSocket(AsWebSocket(dial.Address)), decoder, arrival);

        private static Uri AsWebSocket(Uri address) =>
            address.Scheme is "http" or "https" ? new Uri("ws" + address.AbsoluteUri.Substring("http".Length)) : address;

        internal ClientOptions Copy() => (ClientOptions)MemberwiseClone();
    }
}
