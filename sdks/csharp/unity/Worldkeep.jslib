// The browser's half of BrowserSocket.cs. Unity takes only ES5 here.
var WorldkeepLibrary = {
  $worldkeep: { links: {}, lastId: 0 },

  WorldkeepOpen: function (url) {
    // A hidden tab runs no frames, and a browser cannot be told to stop reading.
    var waitingBytesMax = 64 << 20;
    var link = { socket: null, messages: [], taken: 0, waitingBytes: 0 };
    try {
      link.socket = new WebSocket(UTF8ToString(url));
      link.socket.binaryType = "arraybuffer";
      link.socket.onmessage = function (event) {
        link.messages.push(new Uint8Array(event.data));
        link.waitingBytes += event.data.byteLength;
        if (link.waitingBytes > waitingBytesMax) link.socket.close();
      };
    } catch (error) {
      // As for ws:// on a secure page. Throwing would end the game.
      console.error(error);
    }
    worldkeep.links[++worldkeep.lastId] = link;
    return worldkeep.lastId;
  },

  WorldkeepState: function (id) {
    var socket = worldkeep.links[id].socket, closed = 2;
    return socket ? Math.min(socket.readyState, closed) : closed;
  },

  // Returns the next message's length, or -1. It takes the message only if that fits.
  WorldkeepReceive: function (id, into, room) {
    var link = worldkeep.links[id], message = link.messages[link.taken];
    if (!message) return -1;
    if (message.length <= room) {
      HEAPU8.set(message, into >>> 0);
      link.waitingBytes -= message.length;
      if (2 * ++link.taken >= link.messages.length) {
        link.messages.splice(0, link.taken);
        link.taken = 0;
      }
    }
    return message.length;
  },

  WorldkeepSend: function (id, bytes, start, count) {
    var first = (bytes >>> 0) + start;
    worldkeep.links[id].socket.send(HEAPU8.slice(first, first + count));
  },

  WorldkeepClose: function (id) {
    var socket = worldkeep.links[id].socket;
    if (socket) socket.close();
    delete worldkeep.links[id];
  },
};

autoAddDeps(WorldkeepLibrary, "$worldkeep");
mergeInto(LibraryManager.library, WorldkeepLibrary);
