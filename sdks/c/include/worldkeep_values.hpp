// The encoding of C++ values, for worldkeep.hpp and generated bindings. docs/internals/protocol.md specifies it.

#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "worldkeep.h"

namespace wk {

using Bytes = std::vector<uint8_t>;
using Duration = std::chrono::duration<uint64_t, std::micro>;
using Timestamp = std::chrono::time_point<std::chrono::system_clock, std::chrono::duration<int64_t, std::micro>>;
struct Identity : std::array<uint8_t, 16> {};

// For each enum without payloads, bindings have a function `wk_variants` that lists these in the world's order.
template <class Enum> struct Variant {
    Enum value;
    const char *name;
};

namespace detail {

template <template <class...> class Kind, class T> inline constexpr bool is = false;
template <template <class...> class Kind, class... T> inline constexpr bool is<Kind, Kind<T...>> = true;

template <class T> inline constexpr bool is_array = false;
template <class T, size_t N> inline constexpr bool is_array<std::array<T, N>> = true;

// An enum with payloads is a struct whose `value` is a std::variant.
template <class T, class = void> inline constexpr bool is_union = false;
template <class T> inline constexpr bool is_union<T, std::void_t<typename T::wk_union>> = true;

// Calls `visit(name, field)` for a struct, and gives a tuple's fields the names 0, 1 and so on.
template <class T, class Visit> void each_field(T &value, Visit &&visit) {
    if constexpr (is<std::tuple, std::remove_const_t<T>>) {
        [[maybe_unused]] char name[] = "0";
        std::apply([&](auto &...field) { ((visit(static_cast<const char *>(name), field), ++name[0]), ...); }, value);
    } else {
        T::wk_fields(value, visit);
    }
}

// It is the number of variants if the value is none of them.
template <class Enum> uint32_t position_of(Enum value) {
    static constexpr auto variants = wk_variants(Enum{});
    uint32_t position = 0;
    while (position < variants.size() && variants[position].value != value) position++;
    return position;
}

// Calls `visit(position, payload)` with an empty payload of each kind.
template <class... Payload, class Visit> void each_alternative(const std::variant<Payload...> &, Visit &&visit) {
    uint32_t position = 0;
    (visit(position++, Payload{}), ...);
}

template <class T> void write(Bytes &out, const T &value) {
    if constexpr (std::is_floating_point_v<T> || (std::is_integral_v<T> && sizeof(T) == 1)) {
        // Every platform that games run on is little-endian.
        uint8_t bytes[sizeof(T)];
        std::memcpy(bytes, &value, sizeof(T));
        for (uint8_t byte : bytes) out.push_back(byte);
    } else if constexpr (std::is_unsigned_v<T>) {
        uint64_t rest = value;
        for (; rest >= 0x80; rest >>= 7) out.push_back(static_cast<uint8_t>(rest | 0x80));
        out.push_back(static_cast<uint8_t>(rest));
    } else if constexpr (std::is_integral_v<T>) {
        const uint64_t doubled = static_cast<uint64_t>(static_cast<int64_t>(value)) << 1;
        detail::write(out, value < 0 ? ~doubled : doubled);
    } else if constexpr (std::is_enum_v<T>) {
        detail::write(out, position_of(value));
    } else if constexpr (std::is_same_v<T, Duration>) {
        detail::write(out, value.count());
    } else if constexpr (std::is_same_v<T, Timestamp>) {
        detail::write(out, value.time_since_epoch().count());
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>) {
        detail::write(out, uint64_t{value.size()});
        out.insert(out.end(), value.begin(), value.end());
    } else if constexpr (is<std::optional, T>) {
        detail::write(out, value.has_value());
        if (value) detail::write(out, *value);
    } else if constexpr (is<std::vector, T> || is_array<T> || std::is_same_v<T, Identity>) {
        if constexpr (is<std::vector, T>) detail::write(out, uint64_t{value.size()});
        for (const typename T::value_type &element : value) detail::write(out, element);
    } else if constexpr (is_union<T>) {
        detail::write(out, uint64_t{value.value.index()});
        std::visit([&](const auto &payload) { detail::write(out, payload); }, value.value);
    } else {
        each_field(value, [&](const char *, const auto &field) { detail::write(out, field); });
    }
}

// After a fault it gives only zeros, so that callers need to check only at the end.
class Reader {
public:
    explicit Reader(wk_bytes bytes) : next_(bytes.data), left_(bytes.size) {}

    bool is_finished() const { return !has_failed_ && left_ == 0; }

    // `value` may hold its field's default.
    template <class T> void read(T &value) {
        if constexpr (std::is_same_v<T, bool>) {
            value = below(2) == 1;
        } else if constexpr (std::is_floating_point_v<T> || (std::is_integral_v<T> && sizeof(T) == 1)) {
            copy(&value, sizeof(T));
        } else if constexpr (std::is_integral_v<T>) {
            const uint64_t wide = varint();
            require(wide <= (std::numeric_limits<std::make_unsigned_t<T>>::max)());
            value = static_cast<T>(std::is_unsigned_v<T> ? wide : (wide >> 1) ^ (0 - (wide & 1)));
        } else if constexpr (std::is_enum_v<T>) {
            static constexpr auto variants = wk_variants(T{});
            value = variants[below(variants.size())].value;
        } else if constexpr (std::is_same_v<T, Duration>) {
            value = Duration(varint());
        } else if constexpr (std::is_same_v<T, Timestamp>) {
            value = Timestamp(Timestamp::duration(next<int64_t>()));
        } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>) {
            value.resize(below(left_));
            copy(value.data(), value.size());
        } else if constexpr (is<std::optional, T>) {
            if (next<bool>()) value.emplace(next<typename T::value_type>());
            else value.reset();
        } else if constexpr (is<std::vector, T>) {
            value.clear();
            // A list's elements take at least a byte each.
            for (size_t count = below(left_); count > 0 && !has_failed_; count--)
                value.push_back(next<typename T::value_type>());
        } else if constexpr (is_array<T> || std::is_same_v<T, Identity>) {
            for (auto &element : value) read(element);
        } else if constexpr (is_union<T>) {
            const size_t chosen = below(std::variant_size_v<typename T::wk_union>);
            each_alternative(value.value, [&](uint32_t position, auto payload) {
                if (position == chosen) value.value = this->template next<decltype(payload)>();
            });
        } else {
            each_field(value, [&](const char *, auto &field) { this->read(field); });
        }
    }

    template <class T> T next() {
        T value{};
        read(value);
        return value;
    }

private:
    bool require(bool holds) {
        if (!holds) {
            has_failed_ = true;
            left_ = 0;
        }
        return holds;
    }

    void copy(void *to, size_t count) {
        if (count == 0 || !require(count <= left_)) return;
        std::memcpy(to, next_, count);
        next_ += count;
        left_ -= count;
    }

    uint64_t varint() {
        uint64_t value = 0;
        for (unsigned shift = 0; require(shift < 64 && left_ > 0); shift += 7) {
            const uint8_t byte = *next_++;
            left_--;
            value |= uint64_t{byte & 0x7fu} << shift;
            if (byte < 0x80) return value;
        }
        return 0;
    }

    size_t below(size_t limit) {
        const uint64_t value = varint();
        return require(value < limit) ? static_cast<size_t>(value) : 0;
    }

    const uint8_t *next_;
    size_t left_;
    bool has_failed_ = false;
};

// A field's `#[default]`, as generated bindings give it.
template <class T> T from_encoding(std::initializer_list<uint8_t> bytes) {
    return Reader(wk_bytes{bytes.begin(), bytes.size()}).next<T>();
}

} // namespace detail

inline wk_bytes view(const Bytes &bytes) { return {bytes.data(), bytes.size()}; }

template <class T> Bytes encode(const T &value) {
    Bytes out;
    detail::write(out, value);
    return out;
}

// Empty unless the bytes are exactly one value.
template <class T> std::optional<T> decode(wk_bytes bytes) {
    detail::Reader reader(bytes);
    std::optional<T> value(std::in_place, reader.next<T>());
    if (!reader.is_finished()) value.reset();
    return value;
}

} // namespace wk
