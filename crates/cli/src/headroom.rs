//! What `status` says of the fullest node's limit, and of the room that the others have for its players.

use worldkeep_admin::{Limit, Status};

/// Takes each node that answered, with its URL. It says nothing while every node is under half full.
pub fn lines(nodes: &[(&str, &Status)]) -> Vec<String> {
    let open = Vec::from_iter(nodes.iter().filter(|(_, it)| it.serving && !it.draining));
    let measured = (open.iter()).filter_map(|(url, it)| Some((*url, it.clients, it.headroom?)));
    let fullest = measured.max_by_key(|(_, clients, it)| 1000 * clients / it.clients_max.max(1));
    let Some((url, clients, headroom)) = fullest.filter(|it| 2 * it.1 >= it.2.clients_max) else {
        return Vec::new();
    };
    let limit = match headroom.limit {
        Limit::Processor => "its session threads",
        Limit::Network => "its network",
        Limit::Connections => "its limit on connections or open files",
        Limit::Other => "something that this version does not know",
    };
    let mut lines = vec![format!(
        "The fullest node is {url}, with {clients} clients. It could hold about {}, going by {limit}.",
        headroom.clients_max
    )];
    // A node with no estimate is nearly idle. It is taken to be like the fullest.
    let most = |it: &Status| it.headroom.unwrap_or(headroom).clients_max;
    let room = |it: &Status| most(it).saturating_sub(it.clients);
    let all_room: u64 = open.iter().map(|(_, it)| room(it)).sum();
    let hardest = open.iter().max_by_key(|(_, it)| it.clients + room(it));
    if let Some((url, lost)) = hardest.filter(|_| open.len() > 1) {
        lines.push(match all_room - room(lost) {
            left if left >= lost.clients => {
                "If any one node is lost, the others have room for its clients.".to_owned()
            }
            left => format!(
                "If {url} is lost, the others have room for only about {left} of its {} clients. Add an edge.",
                lost.clients
            ),
        });
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_admin::Headroom;

    fn said(nodes: &[(u64, Option<u64>)]) -> String {
        let statuses = Vec::from_iter(nodes.iter().map(|&(clients, most)| Status {
            serving: true,
            clients,
            headroom: most.map(|clients_max| Headroom {
                limit: Limit::Network,
                clients_max,
            }),
            ..Status::default()
        }));
        lines(&Vec::from_iter(["a", "b", "c"].into_iter().zip(&statuses))).join(" ")
    }

    #[test]
    fn a_cluster_that_could_not_lose_a_node_is_told_so() {
        assert_eq!(said(&[(400, Some(1000)), (0, None)]), "");
        let tight = said(&[(900, Some(1000)), (1500, Some(2000)), (700, Some(1000))]);
        assert!(
            tight
                .contains("is a, with 900 clients. It could hold about 1000, going by its network")
        );
        assert!(
            tight.contains("If b is lost, the others have room for only about 400 of its 1500")
        );
        let spare = said(&[(900, Some(1000)), (900, Some(1000)), (0, None)]);
        assert!(spare.ends_with("the others have room for its clients."));
        assert!(!said(&[(900, Some(1000))]).contains("lost"));
    }
}
