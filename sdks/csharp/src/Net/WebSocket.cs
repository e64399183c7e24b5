using System;
using System.IO;
using System.Linq;
using System.Security.Cryptography;
using System.Text;

namespace Worldkeep
{
    /// <summary>The client's half of RFC 6455, over a blocking stream.</summary>
    /// <remarks>
    /// `ClientWebSocket` does not tell which address it reached, which the datagrams must go to, nor that part of a long
    /// frame has come. On Mono it also has no way to trust a world's own authority.
    /// </remarks>
    internal sealed class WebSocket
    {
        public const int Binary = 2, Closing = 8, Ping = 9, Pong = 10;
        private const string AcceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
        private const int HeadBytesMax = 16 << 10;
        private static readonly RandomNumberGenerator Random = RandomNumberGenerator.Create();

        private readonly Stream stream;
        private readonly Action<byte[]> pinged;
        private readonly byte[] input = new byte[16 << 10], mask = new byte[4];
        private int inputStart, inputEnd;

        public WebSocket(Stream stream, Action<byte[]> pinged) => (this.stream, this.pinged) = (stream, pinged);

        public void Upgrade(Uri address)
        {
            var nonce = new byte[16];
            Random.GetBytes(nonce);
            string key = Convert.ToBase64String(nonce);
            byte[] request = Reader.Utf8.GetBytes(
                $"GET {address.PathAndQuery} HTTP/1.1\r\nHost: {address.Authority}\r\nConnection: Upgrade\r\n"
                + $"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n");
            stream.WriteHere(request, request.Length);

            var head = new StringBuilder();
            while (head.Length < 4 || head.ToString(head.Length - 4, 4) != "\r\n\r\n")
            {
                if (head.Append((char)NextByte()).Length > HeadBytesMax)
                    throw new IOException("the answer to the upgrade is too long");
            }
            string[] lines = head.ToString().Split(new[] { "\r\n" }, StringSplitOptions.RemoveEmptyEntries);
            string Header(string name) =>
                lines.FirstOrDefault(line => line.StartsWith(name + ":", StringComparison.OrdinalIgnoreCase))
                    ?.Substring(name.Length + 1).Trim();
            if (lines.FirstOrDefault()?.Split(' ').ElementAtOrDefault(1) != "101")
                throw new IOException($"the upgrade was answered with `{lines.FirstOrDefault()}`");
            using var sha1 = new SHA1Managed();
            string accept = Convert.ToBase64String(sha1.ComputeHash(Encoding.ASCII.GetBytes(key + AcceptSuffix)));
            bool hasExtras = Header("Sec-WebSocket-Extensions") != null || Header("Sec-WebSocket-Protocol") != null;
            if (Header("Sec-WebSocket-Accept") != accept || hasExtras)
                throw new IOException("the answer to the upgrade is not a WebSocket's");
        }

        /// <summary>Waits for the next message.</summary>
        public void Read(Writer message)
        {
            message.Clear();
            for (bool hasBegun = false; ;)
            {
                int first = NextByte(), second = NextByte(), opcode = first & 0x7f;
                ulong length = second < 126 ? (ulong)second : 0;
                for (int left = second == 126 ? 2 : second == 127 ? 8 : 0; left > 0; left--) length = length << 8 | NextByte();
                if (second > 127 || length > (ulong)(Wire.FrameBytesMax + 64 - message.Length))
                    throw new IOException("a WebSocket frame is masked or too large");
                bool isControl = opcode == Ping || opcode == Pong;
                if (!isControl && opcode != (hasBegun ? 0 : Binary))
                    throw new IOException(opcode == Closing ? "the connection closed" : "a WebSocket frame is not binary");
                var payload = isControl ? new Writer() : message;
                for (int left = (int)length, count; left > 0; left -= count, inputStart += count)
                {
                    count = Math.Min(left, Fill());
                    payload.Raw(input, inputStart, count);
                }
                if (opcode == Ping) pinged(payload.ToArray());
                if (isControl) continue;
                if (first >= 0x80) return;
                hasBegun = true;
            }
        }

        /// <summary>Adds one frame to what is to be written. Only one thread may do so at a time.</summary>
        public void Frame(Writer output, int opcode, byte[] payload, int count)
        {
            int lengthBytes = count < 126 ? 0 : count <= ushort.MaxValue ? 2 : 8;
            output.Byte(0x80 | opcode).Byte(0x80 | (lengthBytes == 0 ? count : lengthBytes == 2 ? 126 : 127));
            while (lengthBytes-- > 0) output.Byte((int)((long)count >> (8 * lengthBytes)));
            Random.GetBytes(mask);
            int start = output.Raw(mask).Extend(count);
            for (int at = 0; at < count; at++) output.Buffer[start + at] = (byte)(payload[at] ^ mask[at & 3]);
        }

        private byte NextByte()
        {
            Fill();
            return input[inputStart++];
        }

        /// <summary>Returns how many bytes are at hand.</summary>
        private int Fill()
        {
            if (inputStart < inputEnd) return inputEnd - inputStart;
            (inputStart, inputEnd) = (0, stream.ReadHere(input));
            if (inputEnd == 0) throw new IOException("the connection closed");
            return inputEnd;
        }
    }
}
