// Odd schemas compile and keep their values, in a build like Unreal's, which has no exceptions or RTTI.

#include <cassert>
#include <random>

#include "generated/awkward.h"

using namespace game;

// Whatever decodes from spoiled bytes must encode to bytes that decode again.
template <class T> void check(const T &value) {
    const wk::Bytes bytes = wk::encode(value);
    assert(wk::encode(wk::decode<T>(wk::view(bytes)).value()) == bytes);
    std::mt19937 random(1);
    for (int round = 0; round < 5000; round++) {
        wk::Bytes spoiled = bytes;
        spoiled[random() % bytes.size()] = static_cast<uint8_t>(random());
        if (const auto other = wk::decode<T>(wk::view(spoiled))) assert(wk::decode<T>(wk::view(wk::encode(*other))));
        assert(!wk::decode<T>({bytes.data(), random() % bytes.size()}));
    }
}

int main() {
    const Trade trade{{-1, 300}, UINT64_MAX, {Shape::Pair{7, "é\"\n"}}};
    check(trade);
    OptionRow row{};
    row.maybe.emplace();
    row.grid = {{std::nullopt, INT64_MIN}, {}};
    row.flag = Flag::First;
    check(row);
    check(std::vector<bool>{true, false});
    static_assert(static_cast<uint64_t>(Flag::First) == UINT64_MAX);

    // A field that is not set has its default, and one that is read keeps nothing of it.
    Order order{};
    assert(order.count == 1 && order.guild == 7u && order.bags == std::vector<uint16_t>{4});
    assert(std::get<Deed::Unknown>(order.deed.value).name.size() == 3);
    order.guild.reset();
    order.bags = {5};
    check(order);

    wk::Query query("");
    query.bind("a", trade.shape).bind("b", Shape{Shape::Number{2}}).bind("c", row.flag).bind("d", 1.0f).bind("e", "x");
    const std::string expected = R"({"a":{"Pair":{"0":7,"1":"é\u0022\u000a"}},"b":{"Number":2},"c":{"First":{}},)"
                                 R"("d":1.00000000000000000e+00,"e":"x"})";
    assert(query.with_id(0).parameters == expected);

    wk::Options options;
    assert(!wk::Client(options));
    // It is never polled, so it dials nothing.
    options.nodes = {"ws://node.invalid"};
    options.bindings = bindings;
    wk::Client client(options);
    assert(client.query_once(query) && client.call(TradeCall{-5}) && client.rows<Trade>().empty());
    assert(!client.find<Trade>({trade.at, trade.match}) && !client.identity() && !client.save().empty());
}
