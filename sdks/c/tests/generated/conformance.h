// Written by `worldkeep generate`. Do not edit.

#pragma once

#include "worldkeep.h"

// For `bindings` in the client's options.
static const uint8_t game_bindings[] = {
    7,0,7,97,99,99,111,117,110,116,0,3,2,105,100,3,4,103,111,108,100,8,4,122,111,110,101,2,1,0,1,4,
    122,111,110,101,1,2,0,0,1,1,7,114,101,99,101,105,112,116,1,2,7,97,99,99,111,117,110,116,3,6,97,109,
    111,117,110,116,8,0,0,1,2,4,110,111,116,101,0,3,2,105,100,3,5,111,119,110,101,114,15,4,116,101,120,116,
    11,1,0,1,5,111,119,110,101,114,1,1,0,0,2,15,111,119,110,101,114,32,61,32,58,118,105,101,119,101,114,3,
    1,35,1,1,97,3,31,111,114,100,101,114,58,118,97,108,117,101,115,58,40,48,52,52,100,51,55,97,55,97,100,98,
    48,55,50,55,51,41,31,111,114,100,101,114,58,118,97,108,117,101,115,58,40,57,51,51,50,48,50,100,52,54,98,55,
    97,52,54,52,53,41,31,111,114,100,101,114,58,118,97,108,117,101,115,58,40,57,54,52,98,56,98,56,55,50,97,56,
    57,101,49,56,54,41,6,115,97,109,112,108,101,0,3,4,110,97,109,101,11,6,118,97,108,117,101,115,18,6,86,97,
    108,117,101,115,11,4,102,108,97,103,0,8,117,110,115,105,103,110,101,100,18,0,4,1,48,1,1,49,2,1,50,3,
    1,51,4,6,115,105,103,110,101,100,18,0,4,1,48,5,1,49,6,1,50,7,1,51,8,6,102,108,111,97,116,115,
    18,0,2,1,48,9,1,49,10,4,116,101,120,116,11,5,98,121,116,101,115,12,2,97,116,13,4,115,112,97,110,14,
    3,119,104,111,15,5,109,97,121,98,101,17,16,16,2,6,115,104,97,112,101,115,17,19,5,83,104,97,112,101,4,1,
    35,1,1,17,1,255,255,255,255,255,255,255,255,255,255,255,255,255,255,255,255,5,69,109,112,116,121,18,0,0,1,35,
    1,1,17,1,44,1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,5,76,97,98,101,108,11,1,35,1,1,17,
    1,7,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,3,66,111,120,18,0,2,5,119,105,100,116,104,3,6,
    104,101,105,103,104,116,3,1,35,2,1,17,1,45,1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,4,1,1,
    7,85,110,107,110,111,119,110,18,0,0,6,110,117,109,98,101,114,4,2,0,2,0,1,4,3,112,101,116,0,3,2,
    105,100,3,6,116,114,97,105,116,115,18,6,84,114,97,105,116,115,3,4,102,105,114,101,2,5,102,114,111,115,116,2,
    6,116,101,109,112,101,114,19,6,84,101,109,112,101,114,3,4,67,97,108,109,18,0,0,5,65,110,103,114,121,18,0,
    1,5,108,101,118,101,108,1,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,1,35,1,2,3,1,1,
    7,4,108,117,99,107,1,1,0,0,1,5,5,116,114,111,111,112,0,3,2,105,100,3,2,97,116,18,2,91,93,3,
    1,48,9,1,49,9,1,50,9,4,103,101,97,114,16,18,4,71,101,97,114,5,5,115,108,111,116,115,18,2,91,93,
    2,1,48,16,2,1,49,16,2,4,103,114,105,100,18,2,91,93,3,1,48,18,2,91,93,2,1,48,1,1,49,1,
    1,49,18,2,91,93,2,1,48,1,1,49,1,1,50,18,2,91,93,2,1,48,1,1,49,1,4,112,97,116,104,17,
    18,2,91,93,1,1,48,18,5,73,86,101,99,50,2,1,120,7,1,121,7,8,118,101,108,111,99,105,116,121,18,4,
    86,101,99,51,3,1,120,9,1,121,9,1,122,9,6,102,97,99,105,110,103,18,4,81,117,97,116,4,1,120,9,1,
    121,9,1,122,9,1,119,9,1,0,0,1,6,4,98,101,108,108,1,0,0,0,1,15,0,4,111,112,101,110,3,2,
    105,100,3,4,103,111,108,100,8,4,122,111,110,101,2,18,0,0,11,0,1,6,114,101,109,111,118,101,1,2,105,100,
    3,18,0,0,11,0,2,8,114,101,108,111,99,97,116,101,2,2,105,100,3,4,122,111,110,101,2,18,0,0,11,0,
    3,8,116,114,97,110,115,102,101,114,3,4,102,114,111,109,3,2,116,111,3,6,97,109,111,117,110,116,8,8,19,6,
    68,101,110,105,97,108,3,9,78,111,65,99,99,111,117,110,116,18,0,0,7,84,111,111,80,111,111,114,18,0,1,3,
    104,97,115,8,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,0,4,5,99,114,97,115,104,0,18,0,
    0,11,0,5,10,119,114,105,116,101,95,110,111,116,101,3,2,105,100,3,5,111,119,110,101,114,15,4,116,101,120,116,
    11,18,0,0,11,0,6,1,35,1,1,157,1,6,25,111,114,100,101,114,58,58,40,48,99,53,55,98,100,55,100,102,
    98,51,99,56,97,55,52,41,25,111,114,100,101,114,58,58,40,52,102,50,102,52,101,57,54,99,57,55,48,98,57,52,
    56,41,25,111,114,100,101,114,58,58,40,54,98,50,53,49,53,48,53,100,51,55,102,102,50,54,48,41,25,111,114,100,
    101,114,58,58,40,99,55,48,101,100,48,52,99,48,53,49,52,102,52,100,98,41,25,111,114,100,101,114,58,58,40,102,
    52,102,100,49,57,54,101,99,99,100,50,98,99,56,51,41,25,111,114,100,101,114,58,58,40,102,100,97,52,51,54,52,
    57,98,99,97,99,52,54,98,57,41,4,107,101,101,112,3,4,110,97,109,101,11,6,110,117,109,98,101,114,4,6,118,
    97,108,117,101,115,18,6,86,97,108,117,101,115,11,4,102,108,97,103,0,8,117,110,115,105,103,110,101,100,18,0,4,
    1,48,1,1,49,2,1,50,3,1,51,4,6,115,105,103,110,101,100,18,0,4,1,48,5,1,49,6,1,50,7,1,
    51,8,6,102,108,111,97,116,115,18,0,2,1,48,9,1,49,10,4,116,101,120,116,11,5,98,121,116,101,115,12,2,
    97,116,13,4,115,112,97,110,14,3,119,104,111,15,5,109,97,121,98,101,17,16,16,2,6,115,104,97,112,101,115,17,
    19,5,83,104,97,112,101,4,1,35,1,1,17,1,255,255,255,255,255,255,255,255,255,255,255,255,255,255,255,255,5,69,
    109,112,116,121,18,0,0,1,35,1,1,17,1,44,1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,5,76,97,
    98,101,108,11,1,35,1,1,17,1,7,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,3,66,111,120,18,0,
    2,5,119,105,100,116,104,3,6,104,101,105,103,104,116,3,1,35,2,1,17,1,45,1,0,0,0,0,0,0,0,0,
    0,0,0,0,0,0,4,1,1,7,85,110,107,110,111,119,110,18,0,0,18,6,86,97,108,117,101,115,11,4,102,108,
    97,103,0,8,117,110,115,105,103,110,101,100,18,0,4,1,48,1,1,49,2,1,50,3,1,51,4,6,115,105,103,110,
    101,100,18,0,4,1,48,5,1,49,6,1,50,7,1,51,8,6,102,108,111,97,116,115,18,0,2,1,48,9,1,49,
    10,4,116,101,120,116,11,5,98,121,116,101,115,12,2,97,116,13,4,115,112,97,110,14,3,119,104,111,15,5,109,97,
    121,98,101,17,16,16,2,6,115,104,97,112,101,115,17,19,5,83,104,97,112,101,4,1,35,1,1,17,1,255,255,255,
    255,255,255,255,255,255,255,255,255,255,255,255,255,5,69,109,112,116,121,18,0,0,1,35,1,1,17,1,44,1,0,0,
    0,0,0,0,0,0,0,0,0,0,0,0,5,76,97,98,101,108,11,1,35,1,1,17,1,7,0,0,0,0,0,0,
    0,0,0,0,0,0,0,0,0,3,66,111,120,18,0,2,5,119,105,100,116,104,3,6,104,101,105,103,104,116,3,1,
    35,2,1,17,1,45,1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,4,1,1,7,85,110,107,110,111,119,110,
    18,0,0,11,0,7,5,114,101,115,101,116,0,18,0,0,11,1,8,9,116,104,114,111,119,95,111,117,116,2,6,112,
    108,97,121,101,114,15,6,114,101,97,115,111,110,11,18,0,0,11,1,9,8,97,112,112,114,97,105,115,101,1,4,116,
    105,101,114,19,4,84,105,101,114,4,1,35,1,1,17,1,1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,
    4,87,111,111,100,18,0,0,4,73,114,111,110,18,0,0,1,35,1,1,17,1,10,0,0,0,0,0,0,0,0,0,
    0,0,0,0,0,0,4,71,111,108,100,18,0,0,1,35,2,1,17,1,11,0,0,0,0,0,0,0,0,0,0,0,
    0,0,0,0,4,1,1,7,85,110,107,110,111,119,110,18,0,0,3,11,0,10,5,116,114,97,105,110,3,2,105,100,
    3,6,116,114,97,105,116,115,18,6,84,114,97,105,116,115,3,4,102,105,114,101,2,5,102,114,111,115,116,2,6,116,
    101,109,112,101,114,19,6,84,101,109,112,101,114,3,4,67,97,108,109,18,0,0,5,65,110,103,114,121,18,0,1,5,
    108,101,118,101,108,1,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,1,35,1,2,3,1,1,7,4,
    108,117,99,107,1,18,6,84,114,97,105,116,115,3,4,102,105,114,101,2,5,102,114,111,115,116,2,6,116,101,109,112,
    101,114,19,6,84,101,109,112,101,114,3,4,67,97,108,109,18,0,0,5,65,110,103,114,121,18,0,1,5,108,101,118,
    101,108,1,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,19,6,69,120,99,117,115,101,2,6,65,115,
    108,101,101,112,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,0,11,4,112,111,115,116,3,
    2,105,100,3,2,97,116,18,2,91,93,3,1,48,9,1,49,9,1,50,9,4,103,101,97,114,16,18,4,71,101,97,
    114,5,5,115,108,111,116,115,18,2,91,93,2,1,48,16,2,1,49,16,2,4,103,114,105,100,18,2,91,93,3,1,
    48,18,2,91,93,2,1,48,1,1,49,1,1,49,18,2,91,93,2,1,48,1,1,49,1,1,50,18,2,91,93,2,
    1,48,1,1,49,1,4,112,97,116,104,17,18,2,91,93,1,1,48,18,5,73,86,101,99,50,2,1,120,7,1,121,
    7,8,118,101,108,111,99,105,116,121,18,4,86,101,99,51,3,1,120,9,1,121,9,1,122,9,6,102,97,99,105,110,
    103,18,4,81,117,97,116,4,1,120,9,1,121,9,1,122,9,1,119,9,18,2,91,93,3,1,48,9,1,49,9,1,
    50,9,11,0,12,5,109,97,114,99,104,2,5,99,111,117,110,116,3,2,97,116,18,2,91,93,3,1,48,9,1,49,
    9,1,50,9,18,0,0,11,1,13,4,114,105,110,103,1,5,116,105,109,101,115,1,18,0,0,11,0,14,3,98,117,
    121,2,2,105,100,3,1,35,1,2,3,1,1,1,5,99,111,117,110,116,1,18,4,76,111,111,116,2,4,103,111,108,
    100,3,1,35,1,2,3,1,1,0,4,103,101,109,115,3,18,4,76,111,111,116,2,4,103,111,108,100,3,1,35,1,
    2,3,1,1,0,4,103,101,109,115,3,0,
};

#ifdef __cplusplus
#include "worldkeep.hpp"

namespace game {

static constexpr wk_bytes bindings = {game_bindings, sizeof game_bindings};

struct Shape {
    struct Empty {
        static constexpr const char *wk_name = "Empty";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };
    struct Label {
        std::string value;

        static constexpr const char *wk_name = "Label";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Box {
        std::uint32_t width;
        std::uint32_t height;

        static constexpr const char *wk_name = "Box";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("width", wk_self.width);
            wk_visit("height", wk_self.height);
        }
    };
    struct Unknown {
        static constexpr const char *wk_name = "Unknown";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };

    using wk_union = std::variant<Empty, Label, Box, Unknown>;
    wk_union value;
};

struct Values {
    bool flag;
    std::tuple<std::uint8_t, std::uint16_t, std::uint32_t, std::uint64_t> unsigned_;
    std::tuple<std::int8_t, std::int16_t, std::int32_t, std::int64_t> signed_;
    std::tuple<float, double> floats;
    std::string text;
    wk::Bytes bytes;
    wk::Timestamp at;
    wk::Duration span;
    wk::Identity who;
    std::vector<std::optional<std::optional<std::uint16_t>>> maybe;
    std::vector<game::Shape> shapes;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("flag", wk_self.flag);
        wk_visit("unsigned", wk_self.unsigned_);
        wk_visit("signed", wk_self.signed_);
        wk_visit("floats", wk_self.floats);
        wk_visit("text", wk_self.text);
        wk_visit("bytes", wk_self.bytes);
        wk_visit("at", wk_self.at);
        wk_visit("span", wk_self.span);
        wk_visit("who", wk_self.who);
        wk_visit("maybe", wk_self.maybe);
        wk_visit("shapes", wk_self.shapes);
    }
};

struct Temper {
    struct Calm {
        static constexpr const char *wk_name = "Calm";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };
    struct Angry {
        std::uint8_t level;

        static constexpr const char *wk_name = "Angry";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("level", wk_self.level);
        }
    };
    struct Unknown {
        static constexpr const char *wk_name = "Unknown";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };

    using wk_union = std::variant<Calm, Angry, Unknown>;
    wk_union value;
};

struct Traits {
    std::uint16_t fire;
    std::uint16_t frost;
    game::Temper temper;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("fire", wk_self.fire);
        wk_visit("frost", wk_self.frost);
        wk_visit("temper", wk_self.temper);
    }
};

struct IVec2 {
    std::int32_t x;
    std::int32_t y;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("x", wk_self.x);
        wk_visit("y", wk_self.y);
    }
};

struct Vec3 {
    float x;
    float y;
    float z;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("x", wk_self.x);
        wk_visit("y", wk_self.y);
        wk_visit("z", wk_self.z);
    }
};

struct Quat {
    float x;
    float y;
    float z;
    float w;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("x", wk_self.x);
        wk_visit("y", wk_self.y);
        wk_visit("z", wk_self.z);
        wk_visit("w", wk_self.w);
    }
};

struct Gear {
    std::array<std::optional<std::uint16_t>, 2> slots;
    std::array<std::array<std::uint8_t, 2>, 3> grid;
    std::vector<std::array<game::IVec2, 1>> path;
    game::Vec3 velocity;
    game::Quat facing;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("slots", wk_self.slots);
        wk_visit("grid", wk_self.grid);
        wk_visit("path", wk_self.path);
        wk_visit("velocity", wk_self.velocity);
        wk_visit("facing", wk_self.facing);
    }
};

struct Denial {
    struct NoAccount {
        static constexpr const char *wk_name = "NoAccount";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };
    struct TooPoor {
        std::int64_t has;

        static constexpr const char *wk_name = "TooPoor";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("has", wk_self.has);
        }
    };
    struct Unknown {
        static constexpr const char *wk_name = "Unknown";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };

    using wk_union = std::variant<NoAccount, TooPoor, Unknown>;
    wk_union value;
};

enum class Tier : int32_t {
    Wood = 1,
    Iron = 2,
    Gold = 10,
    Unknown = 11,
};

constexpr std::array<wk::Variant<Tier>, 4> wk_variants(Tier) {
    return {{
        {Tier::Wood, "Wood"},
        {Tier::Iron, "Iron"},
        {Tier::Gold, "Gold"},
        {Tier::Unknown, "Unknown"},
    }};
}

enum class Excuse : int32_t {
    Asleep = 0,
    Unknown = 1,
};

constexpr std::array<wk::Variant<Excuse>, 2> wk_variants(Excuse) {
    return {{
        {Excuse::Asleep, "Asleep"},
        {Excuse::Unknown, "Unknown"},
    }};
}

struct Loot {
    std::uint32_t gold;
    std::uint32_t gems = wk::detail::from_encoding<std::uint32_t>({0});

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("gold", wk_self.gold);
        wk_visit("gems", wk_self.gems);
    }
};

struct Account {
    std::uint32_t id;
    std::int64_t gold;
    std::uint16_t zone;

    static constexpr const char *wk_row_type = "account";
    using wk_key = std::uint32_t;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("gold", wk_self.gold);
        wk_visit("zone", wk_self.zone);
    }
};

struct Receipt {
    std::uint32_t account;
    std::int64_t amount;

    static constexpr const char *wk_row_type = "receipt";
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("account", wk_self.account);
        wk_visit("amount", wk_self.amount);
    }
};

struct Note {
    std::uint32_t id;
    wk::Identity owner;
    std::string text;

    static constexpr const char *wk_row_type = "note";
    using wk_key = std::uint32_t;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("owner", wk_self.owner);
        wk_visit("text", wk_self.text);
    }
};

struct Sample {
    std::string name;
    game::Values values;
    std::uint64_t number;

    static constexpr const char *wk_row_type = "sample";
    using wk_key = std::tuple<std::string, std::uint64_t>;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("name", wk_self.name);
        wk_visit("values", wk_self.values);
        wk_visit("number", wk_self.number);
    }
};

struct Pet {
    std::uint32_t id;
    game::Traits traits;
    std::uint8_t luck = wk::detail::from_encoding<std::uint8_t>({7});

    static constexpr const char *wk_row_type = "pet";
    using wk_key = std::uint32_t;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("traits", wk_self.traits);
        wk_visit("luck", wk_self.luck);
    }
};

struct Troop {
    std::uint32_t id;
    std::array<float, 3> at;
    std::optional<game::Gear> gear;

    static constexpr const char *wk_row_type = "troop";
    using wk_key = std::uint32_t;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("at", wk_self.at);
        wk_visit("gear", wk_self.gear);
    }
};

struct Bell {
    static constexpr const char *wk_row_type = "bell";
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
};

struct Open {
    std::uint32_t id;
    std::int64_t gold;
    std::uint16_t zone;

    static constexpr const char *wk_name = "open";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("gold", wk_self.gold);
        wk_visit("zone", wk_self.zone);
    }
};

struct Remove {
    std::uint32_t id;

    static constexpr const char *wk_name = "remove";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
    }
};

struct Relocate {
    std::uint32_t id;
    std::uint16_t zone;

    static constexpr const char *wk_name = "relocate";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("zone", wk_self.zone);
    }
};

struct Transfer {
    std::uint32_t from;
    std::uint32_t to;
    std::int64_t amount;

    static constexpr const char *wk_name = "transfer";
    using wk_value = std::int64_t;
    using wk_error = game::Denial;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("from", wk_self.from);
        wk_visit("to", wk_self.to);
        wk_visit("amount", wk_self.amount);
    }
};

struct Crash {
    static constexpr const char *wk_name = "crash";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
};

struct WriteNote {
    std::uint32_t id;
    wk::Identity owner;
    std::string text;

    static constexpr const char *wk_name = "write_note";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("owner", wk_self.owner);
        wk_visit("text", wk_self.text);
    }
};

struct Keep {
    std::string name;
    std::uint64_t number;
    game::Values values;

    static constexpr const char *wk_name = "keep";
    using wk_value = game::Values;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("name", wk_self.name);
        wk_visit("number", wk_self.number);
        wk_visit("values", wk_self.values);
    }
};

struct Reset {
    static constexpr const char *wk_name = "reset";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
};

struct ThrowOut {
    wk::Identity player;
    std::string reason;

    static constexpr const char *wk_name = "throw_out";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("player", wk_self.player);
        wk_visit("reason", wk_self.reason);
    }
};

struct Appraise {
    game::Tier tier;

    static constexpr const char *wk_name = "appraise";
    using wk_value = std::uint32_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("tier", wk_self.tier);
    }
};

struct Train {
    std::uint32_t id;
    game::Traits traits;
    std::uint8_t luck = wk::detail::from_encoding<std::uint8_t>({7});

    static constexpr const char *wk_name = "train";
    using wk_value = game::Traits;
    using wk_error = game::Excuse;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("traits", wk_self.traits);
        wk_visit("luck", wk_self.luck);
    }
};

struct Post {
    std::uint32_t id;
    std::array<float, 3> at;
    std::optional<game::Gear> gear;

    static constexpr const char *wk_name = "post";
    using wk_value = std::array<float, 3>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("at", wk_self.at);
        wk_visit("gear", wk_self.gear);
    }
};

struct March {
    std::uint32_t count;
    std::array<float, 3> at;

    static constexpr const char *wk_name = "march";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("count", wk_self.count);
        wk_visit("at", wk_self.at);
    }
};

struct Ring {
    std::uint8_t times;

    static constexpr const char *wk_name = "ring";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("times", wk_self.times);
    }
};

struct Buy {
    std::uint32_t id;
    std::uint8_t count = wk::detail::from_encoding<std::uint8_t>({1});

    static constexpr const char *wk_name = "buy";
    using wk_value = game::Loot;
    using wk_error = game::Loot;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("count", wk_self.count);
    }
};

} // namespace game
#endif
