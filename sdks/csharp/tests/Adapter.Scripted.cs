using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep.Tests
{
    // For `compare-sdk`: a clock that stands still, and a link that the commands work.
    internal sealed partial class Adapter
    {
        private sealed class ScriptedSocket : IPolledSocket
        {
            public readonly Queue<byte[]> Frames = new Queue<byte[]>();

            public ScriptedSocket() => Print("dialled", new JsonObject());

            public PolledSocketState State { get; set; }

            public bool TryReceive(out ArraySegment<byte> message)
            {
                message = Frames.Count > 0 ? new ArraySegment<byte>(Frames.Dequeue()) : default;
                return message.Array != null;
            }

            public void Send(ArraySegment<byte> message) => Print("sent", new JsonObject { ["bytes"] = Hex.Format(message.ToArray()) });

            public void Close() { }
        }

        public static void RunScripted()
        {
            Clock.Watch.Stop();
            Clock.StartedOn = () => 0;
            (Adapter adapter, ScriptedSocket socket) = (null, null);
            while (Console.ReadLine() is string line)
            {
                var command = (JsonObject)Json.Parse(line);
                switch (command["do"])
                {
                    case "start": adapter = new Adapter(command, _ => socket = new ScriptedSocket()); break;
                    case "open": socket.State = PolledSocketState.Open; break;
                    case "frame": socket.Frames.Enqueue(Hex.Parse((string)command["bytes"])); break;
                    case "cut": socket.State = PolledSocketState.Closed; break;
                    default: adapter.Obey(command); break;
                }
                for (int frame = 0; frame < 2; frame++) adapter.client.Poll(TimeSpan.FromSeconds(1));
                Print("done", new JsonObject());
            }
        }
    }
}
