#if UNITY_WEBGL && !UNITY_EDITOR
using System;
using System.Runtime.InteropServices;

namespace Worldkeep
{
    /// <summary>The browser's WebSocket, through `Worldkeep.jslib`.</summary>
    internal sealed class BrowserSocket : IPolledSocket
    {
        private readonly int id;
        private byte[] buffer = new byte[16 << 10];

        public BrowserSocket(Uri address) => id = WorldkeepOpen(address.AbsoluteUri);

        public PolledSocketState State => (PolledSocketState)WorldkeepState(id);

        public bool TryReceive(out ArraySegment<byte> message)
        {
            int count = WorldkeepReceive(id, buffer, buffer.Length);
            if (count > buffer.Length) WorldkeepReceive(id, buffer = new byte[count], count);
            message = new ArraySegment<byte>(buffer, 0, Math.Max(count, 0));
            return count >= 0;
        }

        public void Send(ArraySegment<byte> message) => WorldkeepSend(id, message.Array, message.Offset, message.Count);

        public void Close() => WorldkeepClose(id);

        [DllImport("__Internal")] private static extern int WorldkeepOpen(string url);
        [DllImport("__Internal")] private static extern int WorldkeepState(int id);
        [DllImport("__Internal")] private static extern int WorldkeepReceive(int id, [Out] byte[] into, int room);
        [DllImport("__Internal")] private static extern void WorldkeepSend(int id, byte[] bytes, int start, int count);
        [DllImport("__Internal")] private static extern void WorldkeepClose(int id);
    }
}
#endif
