// The bindings' types in the JSON of the HTTP API, which the scenarios are written in.

#pragma once

#include <cmath>
#include <nlohmann/json.hpp>

#include "worldkeep.hpp"

using Json = nlohmann::json;

inline wk::Bytes from_hexadecimal(const std::string &text) {
    const auto digit = [](char letter) { return letter <= '9' ? letter - '0' : letter - 'a' + 10; };
    wk::Bytes bytes;
    for (size_t at = 0; at < text.size(); at += 2)
        bytes.push_back(static_cast<uint8_t>(16 * digit(text[at]) + digit(text[at + 1])));
    return bytes;
}

template <class T> Json show(const T &value) {
    using namespace wk::detail;
    if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, std::string>) {
        return value;
    } else if constexpr (std::is_integral_v<T>) {
        return std::fabs(static_cast<double>(value)) < 0x1p53 ? Json(value) : Json(std::to_string(value));
    } else if constexpr (std::is_floating_point_v<T>) {
        return std::isfinite(value) ? Json(value) : Json(std::isnan(value) ? "NaN" : value > 0 ? "inf" : "-inf");
    } else if constexpr (std::is_enum_v<T>) {
        return wk_variants(value).at(position_of(value)).name;
    } else if constexpr (std::is_same_v<T, wk::Duration>) {
        return show(value.count());
    } else if constexpr (std::is_same_v<T, wk::Timestamp>) {
        return show(value.time_since_epoch().count());
    } else if constexpr (std::is_same_v<T, wk::Identity> || std::is_same_v<T, wk::Bytes>) {
        return hexadecimal(value);
    } else if constexpr (is<std::optional, T>) {
        return !value ? Json() : is<std::optional, typename T::value_type> ? Json::array({show(*value)}) : show(*value);
    } else if constexpr (is<std::vector, T> || is_array<T>) {
        Json list = Json::array();
        for (const auto &element : value) list.push_back(show(element));
        return list;
    } else if constexpr (is_union<T>) {
        const auto variant = [](auto payload) {
            return std::is_empty_v<decltype(payload)> ? Json(payload.wk_name)
                                                      : Json::object({{payload.wk_name, show(payload)}});
        };
        return std::visit(variant, value.value);
    } else {
        Json object = Json::object();
        each_field(value, [&](const char *name, const auto &field) { (name ? object[name] : object) = show(field); });
        return object;
    }
}

template <class T> T parse(const Json &json) {
    using namespace wk::detail;
    T value{};
    if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, std::string>) {
        json.get_to(value);
    } else if constexpr (std::is_integral_v<T>) {
        value = json.is_string() ? static_cast<T>(std::stoull(json.get<std::string>())) : json.get<T>();
    } else if constexpr (std::is_floating_point_v<T>) {
        value = static_cast<T>(json.is_string() ? std::stod(json.get<std::string>()) : json.get<double>());
    } else if constexpr (std::is_enum_v<T>) {
        for (const auto &variant : wk_variants(value))
            if (json == variant.name) value = variant.value;
    } else if constexpr (std::is_same_v<T, wk::Duration>) {
        value = T(parse<uint64_t>(json));
    } else if constexpr (std::is_same_v<T, wk::Timestamp>) {
        value = T(typename T::duration(parse<int64_t>(json)));
    } else if constexpr (std::is_same_v<T, wk::Bytes>) {
        value = from_hexadecimal(json);
    } else if constexpr (std::is_same_v<T, wk::Identity>) {
        value = wk::decode<T>(wk::view(from_hexadecimal(json))).value();
    } else if constexpr (is<std::optional, T>) {
        using Inner = typename T::value_type;
        if (!json.is_null()) value.emplace(parse<Inner>(is<std::optional, Inner> ? json.at(0) : json));
    } else if constexpr (is<std::vector, T>) {
        for (const Json &element : json) value.push_back(parse<typename T::value_type>(element));
    } else if constexpr (is_array<T>) {
        for (size_t at = 0; at < value.size(); at++) value[at] = parse<typename T::value_type>(json.at(at));
    } else if constexpr (is_union<T>) {
        each_alternative(value.value, [&](uint32_t, auto payload) {
            if (json == payload.wk_name) value.value = payload;
            if (json.contains(payload.wk_name)) value.value = parse<decltype(payload)>(json.at(payload.wk_name));
        });
    } else {
        each_field(value, [&](const char *name, auto &field) {
            field = parse<std::decay_t<decltype(field)>>(name ? json.at(name) : json);
        });
    }
    return value;
}
