using System;
using System.Globalization;

namespace Worldkeep.Tests
{
    internal static class Program
    {
        private static int Main(string[] arguments)
        {
            CultureInfo.DefaultThreadCurrentCulture = CultureInfo.InvariantCulture;
            switch (arguments.Length > 0 ? arguments[0] : "")
            {
                case "adapter": Adapter.Run(null); return 0;
                case "polled-adapter": PlatformSocket.Load(); Adapter.Run(address => new PlatformSocket(address)); return 0;
                case "scripted": Adapter.RunScripted(); return 0;
                case "trace": Trace.Run(); return 0;
                case "recodes": Recodes.Run(); return 0;
                case "packed": Packed.Run(); return 0;
                case "bench": Bench.Run(); return 0;
                case "load": Load.Run(arguments[1].Split(','), arguments[2].Split(',')); return 0;
                case "uplink": StalledUplink.Run(arguments[1].Split(','), arguments[2]); return 0;
                case "unit": return Check.RunAll() ? 0 : 1;
                default:
                    Console.Error.WriteLine("Choose adapter, polled-adapter, scripted, trace, recodes, packed, bench, load, uplink or unit.");
                    return 2;
            }
        }
    }
}
